package io.bullpen.data.lz4;

import io.bullpen.data.ByteLines;
import io.bullpen.data.ByteWriter;

/**
 * Consecutive records before their compression, and where each of them starts. Only a block of one record may exceed
 * {@link #MAX_BYTES}. The producer fills the arrays itself, and then calls {@link #setSize}.
 */
public final class RecordBlock {
    /** The largest block that the header of an LZ4 frame declares. It fits in the processor's cache. */
    public static final int MAX_BYTES = 64 << 10;

    /** No record is shorter. */
    public static final int MIN_RECORD_BYTES = 6;

    private static final int MAX_KEPT_BYTES = 4 * MAX_BYTES;

    private ByteWriter bytes = new ByteWriter();
    private final int[] entries = new int[MAX_BYTES / MIN_RECORD_BYTES + 1];
    private int recordCount;

    /**
     * Returns the element of {@link #getEntries} for a record.
     *
     * @param start the index from which the record is compared with earlier ones, up to the {@code start} of the next record
     * @param layoutByte a byte that differs between records of one length whose fields lie at different offsets
     */
    public static int toEntry(int start, byte layoutByte) {
        return (start << Byte.SIZE) | (layoutByte & 0xFF);
    }

    static int getStart(int entry) {
        return entry >>> Byte.SIZE;
    }

    /** Returns the array, with room for {@code byteCount} more bytes and a further {@link ByteLines#LINE_BYTES}. */
    public byte[] reserveBytes(int byteCount) {
        return bytes.reserve(byteCount + ByteLines.LINE_BYTES);
    }

    public int[] getEntries() {
        return entries;
    }

    public int getLength() {
        return bytes.getLength();
    }

    public int getRecordCount() {
        return recordCount;
    }

    public void setSize(int newRecordCount, int length) {
        recordCount = newRecordCount;
        bytes.setLength(length);
    }

    /** Empties the block, and frees the room of a large record. */
    public void clear() {
        if (bytes.getArray().length > MAX_KEPT_BYTES) {
            bytes = new ByteWriter();
        }
        setSize(0, 0);
    }
}
