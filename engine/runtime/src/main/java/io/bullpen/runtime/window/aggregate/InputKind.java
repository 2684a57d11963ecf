package io.bullpen.runtime.window.aggregate;

/** What the rows that are added to an accumulator hold. */
enum InputKind {
    /** The values of {@link Accumulator#getInputs}. */
    VALUES,
    /** The values of {@link Accumulator#getPartialColumns}. */
    PARTIALS,
    /** The state of other groups: a row index is a group, and there are no columns. */
    GROUPS
}
