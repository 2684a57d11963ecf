package io.bullpen.state;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads and writes the frames of all stores in place. An <em>address</em> is an offset into {@link #SEGMENT}, which is never
 * unmapped, so a wrong address cannot crash the process. Numbers are little-endian, and need no alignment.
 */
public final class Memory {
    /** For the Vector API. The JIT compiler treats its base and size as constants. */
    public static final MemorySegment SEGMENT = VirtualMemory.reserveRegion();

    /** The address of an absent record. {@link #ZERO_BYTES} read as 0 there, and must not be written. */
    public static final long ZEROS = 0;

    public static final int ZERO_BYTES = 1 << 16;

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfShort SHORT =
            ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Keeps the JIT compiler from removing the loads of {@link #prefetch}. It is almost never written, as all threads share it. */
    static long prefetchedBits;

    private Memory() {}

    public static long getLong(long address) {
        return SEGMENT.get(LONG, address);
    }

    public static int getInt(long address) {
        return SEGMENT.get(INT, address);
    }

    public static short getShort(long address) {
        return SEGMENT.get(SHORT, address);
    }

    public static byte getByte(long address) {
        return SEGMENT.get(ValueLayout.JAVA_BYTE, address);
    }

    public static void putLong(long address, long value) {
        assert address >= ZERO_BYTES;
        SEGMENT.set(LONG, address, value);
    }

    public static void putInt(long address, int value) {
        assert address >= ZERO_BYTES;
        SEGMENT.set(INT, address, value);
    }

    public static void putShort(long address, short value) {
        assert address >= ZERO_BYTES;
        SEGMENT.set(SHORT, address, value);
    }

    public static void putByte(long address, byte value) {
        assert address >= ZERO_BYTES;
        SEGMENT.set(ValueLayout.JAVA_BYTE, address, value);
    }

    public static void addLong(long address, long addend) {
        putLong(address, getLong(address) + addend);
    }

    /** The two ranges may overlap. */
    public static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        MemorySegment.copy(SEGMENT, sourceAddress, SEGMENT, targetAddress, byteCount);
    }

    public static void clearBytes(long address, long byteCount) {
        long end = address + byteCount;
        long next = address;
        for (; next < end - (ZERO_BYTES - 1); next += ZERO_BYTES) {
            copyBytes(ZEROS, next, ZERO_BYTES);
        }
        copyBytes(ZEROS, next, end - next);
    }

    public static void readBytes(long address, byte[] target, int offset, int byteCount) {
        MemorySegment.copy(SEGMENT, ValueLayout.JAVA_BYTE, address, target, offset, byteCount);
    }

    public static void writeBytes(byte[] source, int offset, long address, int byteCount) {
        MemorySegment.copy(source, offset, SEGMENT, ValueLayout.JAVA_BYTE, address, byteCount);
    }

    public static void readLongs(long address, long[] target, int index, int count) {
        MemorySegment.copy(SEGMENT, LONG, address, target, index, count);
    }

    public static void writeLongs(long[] source, int index, long address, int count) {
        MemorySegment.copy(source, index, SEGMENT, LONG, address, count);
    }

    /** Loads the cache line at {@code offset} from each address, in a loop so short that many cache misses overlap. */
    public static void prefetch(long[] addresses, int count, int offset) {
        prefetch(addresses, 0, count, offset);
    }

    /** Is {@link #prefetch(long[], int, int)} for the addresses from index {@code start} to before {@code end}. */
    public static void prefetch(long[] addresses, int start, int end, int offset) {
        long bits = 0;
        for (int i = start; i < end; i++) {
            bits += getLong(addresses[i] + offset);
        }
        consumeBits(bits);
    }

    /** Keeps the JIT compiler from removing the loads of which {@code bits} is the sum. */
    public static void consumeBits(long bits) {
        if (bits == Long.MIN_VALUE + 1) {
            prefetchedBits = bits;
        }
    }

    static ByteBuffer wrapBytes(long address, int byteCount) {
        return SEGMENT.asSlice(address, byteCount).asByteBuffer();
    }

    /** Rounds up to a multiple of 8. */
    static int alignSize(int byteCount) {
        return (byteCount + Long.BYTES - 1) & -Long.BYTES;
    }
}
