package io.bullpen.data;

import org.jspecify.annotations.Nullable;

/** A growable byte array. Fixed-width numbers are little-endian, and varints are zigzag-encoded as in Avro and Kafka. */
public final class ByteWriter {
    public static final int MAX_VARINT_BYTES = 10;
    public static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;

    /** {@link #copyPadded} copies a multiple of this size. */
    public static final int COPY_PADDING_BYTES = 4 * Long.BYTES;

    private final int maxCapacity;
    private final ArrayPool pool;
    private byte[] array;
    private int length;

    /** Reports that the contents of a writer would exceed its {@code maxCapacity}. */
    public static final class CapacityException extends RuntimeException {
        private static final long serialVersionUID = 1;

        CapacityException(long byteCount, int maxCapacity) {
            super("cannot write %d bytes to a buffer whose maxCapacity is %d".formatted(byteCount, maxCapacity));
        }
    }

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        this(capacity, MAX_CAPACITY);
    }

    public ByteWriter(int capacity, int maxCapacity) {
        this(capacity, maxCapacity, ArrayPool.NONE);
    }

    /** Creates a writer that takes its arrays from {@code pool}. When it grows, its earlier slices become invalid. */
    public ByteWriter(ArrayPool pool) {
        this(0, MAX_CAPACITY, pool);
    }

    private ByteWriter(int capacity, int maxCapacity, ArrayPool pool) {
        this.maxCapacity = maxCapacity;
        this.pool = pool;
        array = new byte[capacity];
    }

    public static void putInt(byte[] target, int index, int value) {
        ByteReader.INTS.set(target, index, value);
    }

    public static void putLong(byte[] target, int index, long value) {
        ByteReader.LONGS.set(target, index, value);
    }

    public static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** Stores a varint at {@code index} and returns the index after it. */
    public static int putVarint(byte[] target, int index, long value) {
        long remaining = encodeZigzag(value);
        int next = index;
        while ((remaining & ~0x7FL) != 0) {
            target[next++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[next] = (byte) remaining;
        return next + 1;
    }

    /**
     * Is {@link #putVarint} for values of unpredictable length. It does not branch on lengths up to 8, but always
     * stores at least 8 bytes.
     */
    public static int putPaddedVarint(byte[] target, int index, long value) {
        long bits = encodeZigzag(value);
        if (bits >>> 56 != 0) {
            return putVarint(target, index, value);
        }
        bits = (bits & 0x0FFFFFFFL) | ((bits >>> 28) << 32);
        bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x0FFFC0000FFFC000L) << 2);
        bits = (bits & 0x007F007F007F007FL) | ((bits & 0x3F803F803F803F80L) << 1);
        int highestBit = 63 - Long.numberOfLeadingZeros(bits | 1);
        putLong(target, index, bits | (ByteReader.CONTINUATION_BITS & ((1L << highestBit) - 1)));
        return index + (highestBit >>> 3) + 1;
    }

    /**
     * Copies a range whose length varies a little between calls, and returns the index after the copy. It may change the
     * {@link #COPY_PADDING_BYTES} from there, because an exact copy would mispredict its branches.
     */
    public static int copyPadded(byte[] source, int start, byte[] target, int index, int length) {
        if (length > COPY_PADDING_BYTES || start > source.length - COPY_PADDING_BYTES) {
            int paddedLength = (length + COPY_PADDING_BYTES - 1) & -COPY_PADDING_BYTES;
            System.arraycopy(source, start, target, index, Math.min(paddedLength, source.length - start));
        } else {
            putLong(target, index + 24, ByteReader.getLong(source, start + 24));
            putLong(target, index, ByteReader.getLong(source, start));
            // The two outer words imply the range checks of these.
            putLong(target, index + 8, ByteReader.getLong(source, start + 8));
            putLong(target, index + 16, ByteReader.getLong(source, start + 16));
        }
        return index + length;
    }

    /** Copies a range that is usually at most two words, and returns the index after the copy. A further word must follow both ranges. */
    public static int copyShort(byte[] source, int start, byte[] target, int index, int length) {
        if (length > 2 * Long.BYTES) {
            System.arraycopy(source, start, target, index, length);
        } else {
            int lastOffset = Math.max(0, length - Long.BYTES);
            putLong(target, index, ByteReader.getLong(source, start));
            putLong(target, index + lastOffset, ByteReader.getLong(source, start + lastOffset));
        }
        return index + length;
    }

    /** Returns the array with room for {@code byteCount} more bytes. A caller that fills it calls {@link #setLength}. */
    public byte[] reserve(int byteCount) {
        if (byteCount > array.length - length) {
            growArray((long) length + byteCount);
        }
        return array;
    }

    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    public void setLength(int length) {
        this.length = length;
    }

    public void writeByte(int value) {
        reserve(1)[length] = (byte) value;
        length++;
    }

    public void writeInt(int value) {
        putInt(reserve(Integer.BYTES), length, value);
        length += Integer.BYTES;
    }

    public void writeLong(long value) {
        putLong(reserve(Long.BYTES), length, value);
        length += Long.BYTES;
    }

    public void writeVarint(long value) {
        length = putPaddedVarint(reserve(MAX_VARINT_BYTES), length, value);
    }

    public void writeBytes(byte[] source, int offset, int byteCount) {
        System.arraycopy(source, offset, reserve(byteCount), length, byteCount);
        length += byteCount;
    }

    /** Writes the length of {@code slice} as a varint, then its bytes. */
    public void writeSlice(ByteSlice slice) {
        writeVarint(slice.length());
        writeBytes(slice.array(), slice.offset(), slice.length());
    }

    /** Is {@link #writeSlice} with the length -1 for null, as in the key and the value of a Kafka record. */
    public void writeNullableSlice(@Nullable ByteSlice slice) {
        if (slice == null) {
            writeVarint(-1);
        } else {
            writeSlice(slice);
        }
    }

    public void writeString(String text) {
        writeSlice(ByteSlice.ofUtf8(text));
    }

    /** Returns a writer that shares the bytes written so far, and must not be written to. */
    ByteWriter createSnapshot() {
        ByteWriter snapshot = new ByteWriter(0, 0);
        snapshot.array = array;
        snapshot.length = length;
        return snapshot;
    }

    /** Returns a view of the bytes written so far. */
    public ByteSlice toSlice() {
        return new ByteSlice(array, 0, length);
    }

    private void growArray(long minCapacity) {
        if (minCapacity > maxCapacity) {
            throw new CapacityException(minCapacity, maxCapacity);
        }
        array = pool.resizeArray(array, length, Math.clamp(2L * array.length, (int) minCapacity, maxCapacity));
    }
}
