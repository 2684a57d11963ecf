package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows. Its implementations are generated without a loop over the fields or a switch, so that every field has a
 * call site of its own, which the JIT compiler inlines.
 */
interface RecordLoop {
    /**
     * Appends the rows {@code rows[first]} to {@code rows[end - 1]}, each to {@code targets[partitions[row]]}, or to
     * the first target if {@code partitions} is null. No record has more than {@code maxBytes}.
     *
     * <p>A loop over prefixes or suffixes takes the rows {@code first} to {@code end - 1} themselves. Unless they are
     * scattered, they must have one target, with room for all of them.
     *
     * @param prefixes null for a loop over whole records
     * @param prefixRows the prefix of each row, for a loop over suffixes
     * @param header the bytes that start each value, in little-endian order
     */
    void appendRecords(
            FieldWriter[] writers,
            int[] rows,
            int first,
            int end,
            int @Nullable [] partitions,
            ByteWriter[] targets,
            int maxBytes,
            @Nullable RecordPrefixes prefixes,
            int @Nullable [] prefixRows,
            long header);
}
