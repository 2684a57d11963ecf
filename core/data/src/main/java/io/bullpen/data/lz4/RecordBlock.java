package io.bullpen.data.lz4;

import io.bullpen.data.ByteLines;

/**
 * Consecutive records, or a part of a large one, before their compression, and where each of them starts.
 * The producer fills the arrays itself, and then calls {@link #setSize}.
 */
public final class RecordBlock {
    /** The largest block that the header of an LZ4 frame declares. It fits in the processor's cache. */
    public static final int MAX_BYTES = 64 << 10;

    /** No record is shorter. */
    public static final int MIN_RECORD_BYTES = 6;

    private final byte[] bytes = new byte[MAX_BYTES + ByteLines.LINE_BYTES];
    private final int[] entries = new int[MAX_BYTES / MIN_RECORD_BYTES + 1];
    private int recordCount;
    private int length;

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

    /** Returns the array, in which {@link ByteLines#LINE_BYTES} follow the largest block. */
    public byte[] getBytes() {
        return bytes;
    }

    public int[] getEntries() {
        return entries;
    }

    public int getLength() {
        return length;
    }

    public int getRecordCount() {
        return recordCount;
    }

    public void setSize(int newRecordCount, int newLength) {
        recordCount = newRecordCount;
        length = newLength;
    }

    /** Appends as many of {@code byteCount} bytes as fit, without an entry, and returns their number. */
    public int appendBytes(byte[] source, int start, int byteCount) {
        int copiedBytes = Math.min(byteCount, MAX_BYTES - length);
        System.arraycopy(source, start, bytes, length, copiedBytes);
        length += copiedBytes;
        return copiedBytes;
    }

    public void clear() {
        setSize(0, 0);
    }
}
