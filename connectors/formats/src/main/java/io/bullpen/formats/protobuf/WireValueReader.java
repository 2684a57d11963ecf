package io.bullpen.formats.protobuf;

import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import org.jspecify.annotations.Nullable;

/** Passes one {@link WireCursor wire value} to the selected columns. */
@FunctionalInterface
interface WireValueReader {
    void readValue(byte[] source, long value, int row) throws InvalidRecordException;

    /** Returns a step that reads whole messages as this reader does, if it has one. */
    default RecordScan.@Nullable Step createScan() {
        return null;
    }
}
