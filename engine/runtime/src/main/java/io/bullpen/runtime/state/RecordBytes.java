package io.bullpen.runtime.state;

import io.bullpen.data.ByteWriter;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;

/** Copies between records and the heap. */
public final class RecordBytes {
    private RecordBytes() {}

    /** Appends {@code byteCount} bytes from {@code address} to {@code target}, and returns the index of the first. */
    public static int appendBytes(long address, int byteCount, ByteWriter target) {
        int start = target.getLength();
        Memory.readBytes(address, target.reserve(byteCount + Long.BYTES), start, byteCount);
        target.setLength(start + byteCount);
        return start;
    }

    /** Makes the contents of {@code source} the record of {@code id}. */
    public static void replaceRecord(RecordTable table, int id, ByteWriter source) {
        Memory.writeBytes(source.getArray(), 0, table.resizeRecord(id, source.getLength()), source.getLength());
    }
}
