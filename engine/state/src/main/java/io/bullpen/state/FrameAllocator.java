package io.bullpen.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.lang.ref.Cleaner;
import java.util.List;
import java.util.stream.Stream;

/**
 * Allocates frames from {@link Memory#SEGMENT} by the buddy method, which prefers the smallest free block and so the memory
 * that is already touched. All instances share the segment, and the frames of an unreachable one are freed. Any thread may call it.
 */
final class FrameAllocator {
    static final int MIN_FRAME_BYTES = 1 << 8;

    /** A frame's size is a multiple of this fraction of the next lower power of two. */
    private static final int SIZE_STEP_DIVISOR = 16;

    /** A free block of this size gives its physical memory back. Each checkpoint frees smaller ones, which are needed again. */
    private static final long DISCARDED_BYTES = 256 << 20;

    private static final Cleaner CLEANER = Cleaner.create();

    /** The addresses of the free blocks, by the logarithm of their size. It is the lock of all instances. */
    private static final List<LongLinkedOpenHashSet> FREE_BLOCKS =
            Stream.generate(LongLinkedOpenHashSet::new).limit(Long.SIZE).toList();

    static {
        // The last block stays allocated, so that a vector may be read beyond the end of any frame.
        addFreeRange(Memory.ZERO_BYTES, VirtualMemory.REGION_BYTES - Memory.ZERO_BYTES);
    }

    private final Long2IntOpenHashMap sizesByAddress = new Long2IntOpenHashMap();

    FrameAllocator() {
        Long2IntOpenHashMap frames = sizesByAddress;
        CLEANER.register(this, () -> {
            synchronized (FREE_BLOCKS) {
                frames.forEach((address, byteCount) -> addFreeRange(address, address + byteCount));
            }
        });
    }

    /** Returns the size of the smallest frame that holds {@code byteCount} bytes. */
    static int computeFrameBytes(int byteCount) {
        int step = Math.max(MIN_FRAME_BYTES, Integer.highestOneBit(byteCount) / SIZE_STEP_DIVISOR);
        return Math.max(step, (byteCount + step - 1) & -step);
    }

    /** Returns the address of a frame with unspecified contents. {@code frameBytes} is a result of {@link #computeFrameBytes}. */
    long allocateFrame(int frameBytes) {
        synchronized (FREE_BLOCKS) {
            int order = Integer.SIZE - Integer.numberOfLeadingZeros(frameBytes - 1);
            while (FREE_BLOCKS.get(order).isEmpty()) {
                order++;
            }
            long address = FREE_BLOCKS.get(order).removeLastLong();
            for (long start = address + frameBytes; start < address + (1L << order); start += start & -start) {
                FREE_BLOCKS.get(Long.numberOfTrailingZeros(start)).add(start);
            }
            sizesByAddress.put(address, frameBytes);
            return address;
        }
    }

    /** Returns the size of the frame. */
    int freeFrame(long address) {
        synchronized (FREE_BLOCKS) {
            int frameBytes = sizesByAddress.remove(address);
            addFreeRange(address, address + frameBytes);
            return frameBytes;
        }
    }

    private static void addFreeRange(long start, long end) {
        for (long address = start; address < end; ) {
            long blockBytes = Math.min(address & -address, Long.highestOneBit(end - address));
            addFreeBlock(address, blockBytes);
            address += blockBytes;
        }
    }

    private static void addFreeBlock(long start, long byteCount) {
        long address = start;
        long blockBytes = byteCount;
        for (; ; blockBytes *= 2) {
            if (blockBytes == Math.max(byteCount, DISCARDED_BYTES)) {
                VirtualMemory.discardRange(Memory.SEGMENT.asSlice(address, blockBytes));
            }
            LongLinkedOpenHashSet blocks = FREE_BLOCKS.get(Long.numberOfTrailingZeros(blockBytes));
            if (!blocks.remove(address ^ blockBytes)) {
                blocks.add(address);
                return;
            }
            address &= ~blockBytes;
        }
    }
}
