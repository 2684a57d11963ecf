package io.bullpen.formats.protobuf;

import io.bullpen.formats.InvalidRecordException;

/** Passes one {@link WireCursor wire value} to the selected columns. */
@FunctionalInterface
interface WireValueReader {
    void readValue(byte[] source, long value, int row) throws InvalidRecordException;
}
