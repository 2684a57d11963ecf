package io.bullpen.formats;

import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import org.jspecify.annotations.Nullable;

/** Decodes the record values of a stream into vectors. An instance belongs to one thread. */
public interface RowDecoder {
    static RowDecoder create(StreamTable table) {
        return switch (table.format()) {
            case AVRO -> new AvroRowDecoder(table.columns());
            case JSON -> new JsonRowDecoder(table);
        };
    }

    /**
     * Decodes one record into {@code row}, replacing whatever an earlier call left there. Never throws on bad input.
     *
     * @param columns one vector per table column, with capacity for {@code row}
     * @return null on success; otherwise why the record is invalid, in which case the row's contents are unspecified
     */
    default @Nullable String decodeRow(byte[] source, int offset, int length, Vector[] columns, int row) {
        String problem = stageRow(source, offset, length, columns, row);
        finishRows();
        return problem;
    }

    /**
     * Is {@link #decodeRow} for one of many records. Until {@link #finishRows}, the row's strings are unspecified and the
     * caller must not reset {@code columns}.
     */
    @Nullable
    String stageRow(byte[] source, int offset, int length, Vector[] columns, int row);

    void finishRows();
}
