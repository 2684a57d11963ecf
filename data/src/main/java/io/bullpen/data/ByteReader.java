package io.bullpen.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Reads what a {@link ByteWriter} wrote. Reading past the end throws {@link IndexOutOfBoundsException}. */
public final class ByteReader {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] array;
    private final int end;
    private int index;

    public ByteReader(ByteSlice slice) {
        array = slice.array();
        index = slice.offset();
        end = slice.offset() + slice.length();
    }

    public static int getInt(byte[] source, int index) {
        return (int) INTS.get(source, index);
    }

    public static long getLong(byte[] source, int index) {
        return (long) LONGS.get(source, index);
    }

    public int getRemaining() {
        return end - index;
    }

    public byte readByte() {
        return array[advance(1)];
    }

    public int readInt() {
        return getInt(array, advance(Integer.BYTES));
    }

    public long readLong() {
        return getLong(array, advance(Long.BYTES));
    }

    public long readVarint() {
        long encoded = 0;
        byte next;
        int shift = 0;
        do {
            next = readByte();
            encoded |= (next & 0x7FL) << shift;
            shift += 7;
        } while (next < 0);
        return (encoded >>> 1) ^ -(encoded & 1);
    }

    public int readVarintAsInt() {
        return Math.toIntExact(readVarint());
    }

    /** Returns a view of the next {@code byteCount} bytes. */
    public ByteSlice readBytes(int byteCount) {
        return new ByteSlice(array, advance(byteCount), byteCount);
    }

    public ByteSlice readSlice() {
        return readBytes(readVarintAsInt());
    }

    public String readString() {
        return readSlice().decodeUtf8();
    }

    private int advance(int byteCount) {
        int start = Objects.checkFromIndexSize(index, byteCount, end);
        index += byteCount;
        return start;
    }
}
