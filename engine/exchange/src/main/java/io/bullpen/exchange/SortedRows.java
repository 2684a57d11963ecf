package io.bullpen.exchange;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one step in the order of one exchange. Any number of threads may read them.
 *
 * @param lease has the arrays of the rows
 * @param strings by column index
 * @param sections the ranges of the rows, in the order in which they are emitted
 * @param splitSectionCount the number of leading sections, which have the rows of split keys
 */
record SortedRows(
        RowLayout layout,
        WordPool.Lease lease,
        @Nullable BlockStrings[] strings,
        List<Section> sections,
        int splitSectionCount) {}
