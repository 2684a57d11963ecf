package io.bullpen.exchange;

import java.util.List;

/** Selects and orders the {@link ReceivedRows} that one exchange emits. */
interface RowOrder {
    /** Follows the loading of a step's rows. */
    default void beginStep() {}

    /** Orders the rows of {@code lane}. The result is valid until the next call. */
    OrderedRows orderRows(Lane lane);

    /** The {@code sections} of {@code rows}, in the order in which they are emitted. */
    record OrderedRows(WordSource rows, List<Section> sections) {}
}
