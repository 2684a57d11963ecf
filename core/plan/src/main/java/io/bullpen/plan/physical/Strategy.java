package io.bullpen.plan.physical;

/** How the rows of a query are divided among tasks. Every strategy gives the same output. */
public enum Strategy {
    KEY,
    TWO_PHASE,
    TIME,
    SINGLE
}
