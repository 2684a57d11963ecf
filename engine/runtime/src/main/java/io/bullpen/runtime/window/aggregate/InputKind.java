package io.bullpen.runtime.window.aggregate;

/** What the rows that are added to an accumulator hold. */
enum InputKind {
    /** The values of {@link Accumulator#getInputs}. */
    VALUES,
    /** The values of {@link Accumulator#getPartialColumns}. */
    PARTIALS
}
