package io.bullpen.kafka.client;

import java.nio.ByteBuffer;
import org.apache.kafka.common.memory.MemoryPool;

/** Holds all responses of one fetch in an array that the next fetch reuses. */
public final class ReceiveArena implements MemoryPool {
    private ByteBuffer arena = ByteBuffer.allocate(0);

    /** Invalidates every buffer. No response may be partly received. */
    public void releaseAll() {
        arena.clear();
    }

    @Override
    public ByteBuffer tryAllocate(int byteCount) {
        if (arena.remaining() < byteCount) {
            int requiredBytes = arena.position() + byteCount;
            arena = ByteBuffer.allocate(requiredBytes + requiredBytes / 4);
        }
        int start = arena.position();
        return arena.position(start + byteCount).slice(start, byteCount);
    }

    @Override
    public void release(ByteBuffer buffer) {}

    @Override
    public long size() {
        return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
        return false;
    }
}
