package io.bullpen.plan.table;

import io.bullpen.data.Stored;

/** One step from a value of a record to a value inside it. */
public sealed interface PathStep {
    /** The most steps in a path. */
    int MAX_COUNT = 32;

    /**
     * Selects the field {@code name}. If there is none and {@code exact} is false, it selects the field whose name differs
     * only in ASCII case.
     */
    @Stored("Member")
    record Member(
            @Stored("name") String name, @Stored("exact") boolean exact) implements PathStep {}

    /** Selects the array element at the 0-based {@code index}. */
    @Stored("Element")
    record Element(@Stored("index") int index) implements PathStep {}

    /** Selects element i of an array in row i of the record, and NULL if the array is shorter. */
    @Stored("EachElement")
    record EachElement() implements PathStep {}
}
