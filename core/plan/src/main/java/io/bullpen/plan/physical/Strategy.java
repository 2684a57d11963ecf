package io.bullpen.plan.physical;

import io.bullpen.data.Stored;

/** How the rows of a query are divided among tasks. Every strategy gives the same output. */
public enum Strategy {
    @Stored("KEY")
    KEY,
    @Stored("TWO_PHASE")
    TWO_PHASE,
    @Stored("TIME")
    TIME,
    @Stored("SINGLE")
    SINGLE
}
