package io.bullpen.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ByteWriter} wrote. Reading past the end throws {@link IndexOutOfBoundsException}. */
public final class ByteReader {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static final long CONTINUATION_BITS = 0x8080808080808080L;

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

    /** Returns the {@code byteCount} bytes at {@code index}, at most 7, as a zero-extended little-endian word. */
    public static long getPartialLong(byte[] source, int index, int byteCount) {
        if (source.length - index >= Long.BYTES) {
            return getLong(source, index) & ((1L << (Byte.SIZE * byteCount)) - 1);
        }
        long word = 0;
        for (int i = 0; i < byteCount; i++) {
            word |= (source[index + i] & 0xFFL) << (Byte.SIZE * i);
        }
        return word;
    }

    /** Returns the length of the varint that starts in the low byte of {@code word}, or 9 if it exceeds the word. */
    public static int getVarintLength(long word) {
        return (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3) + 1;
    }

    /** Decodes the varint in the low {@code length} bytes of {@code word}, without a branch. */
    public static long decodeVarint(long word, int length) {
        long bits = word & (-1L >>> (Long.SIZE - Byte.SIZE * length));
        bits = (bits & 0x007F007F007F007FL) | ((bits & 0x7F007F007F007F00L) >>> 1);
        bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x3FFF00003FFF0000L) >>> 2);
        return decodeZigzag((bits & 0x0FFFFFFFL) | ((bits >>> 32) << 28));
    }

    public static long decodeZigzag(long encoded) {
        return (encoded >>> 1) ^ -(encoded & 1);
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
        if (end - index >= Long.BYTES) {
            long word = getLong(array, index);
            int length = getVarintLength(word);
            if (length <= Long.BYTES) {
                index += length;
                return decodeVarint(word, length);
            }
        }
        long encoded = 0;
        byte next;
        int shift = 0;
        do {
            next = readByte();
            encoded |= (next & 0x7FL) << shift;
            shift += 7;
        } while (next < 0);
        return decodeZigzag(encoded);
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

    /** Reads what {@link ByteWriter#writeNullableSlice} wrote. */
    public @Nullable ByteSlice readNullableSlice() {
        int length = readVarintAsInt();
        return length < 0 ? null : readBytes(length);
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
