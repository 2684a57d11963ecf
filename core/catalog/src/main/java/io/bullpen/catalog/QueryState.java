package io.bullpen.catalog;

/**
 * What a version of a query is doing. {@link QueryEntry#applyEvent} leads from one state to another. A resumption adds a new version.
 *
 * <pre>
 *              TakeOutput            Interrupt, Suspend
 * Rebuilding --------------> Running ------------------> Suspended --. MoveEnd
 *     |                         |                            |  ^----'
 *     |         Retire          v         End, MoveEnd       v Retire, End
 *     '--------------------> Retiring -------------------> Ended
 * </pre>
 *
 * A rebuilding version can be suspended too. A suspended one whose end is not recorded yet is retiring after {@link Event.Retire}.
 */
public sealed interface QueryState {
    /** It computes its state, while its predecessor has the output. */
    record Rebuilding() implements QueryState {}

    /** It has the output from its output start on. */
    record Running() implements QueryState {}

    /** It is still the query's definition, and does not run beyond its end. */
    record Suspended(String reason) implements QueryState {}

    /** It was dropped or replaced, and runs until the coordinator records its end. */
    record Retiring() implements QueryState {}

    /** It was dropped or replaced, and does not run from {@code endNanos} on. */
    record Ended(long endNanos) implements QueryState {}

    /** A change of state. Each time is a cut that no step has passed, or that a recovery starts from. */
    sealed interface Event {
        record TakeOutput(long startNanos) implements Event {}

        /** A version that has not reached its output start will write nothing. */
        record ReleaseOutput() implements Event {}

        /** It stops at {@code cutNanos}, and is suspended if it is the query's definition. */
        record Interrupt(long cutNanos, String reason) implements Event {}

        /** It keeps a recorded end, or else the coordinator records one later. */
        record Suspend(String reason) implements Event {}

        /** It is no longer the query's definition. Its end is as for {@link Suspend}. */
        record Retire() implements Event {}

        /** It is no longer the query's definition, and stops at {@code cutNanos}. */
        record End(long cutNanos) implements Event {}

        /** It stops at {@code cutNanos}, and keeps any suspension. */
        record MoveEnd(long cutNanos) implements Event {}
    }
}
