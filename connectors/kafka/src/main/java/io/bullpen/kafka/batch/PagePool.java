package io.bullpen.kafka.batch;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** Direct buffers that the writers of a process share. A socket sends them without another copy. Thread-safe. */
public final class PagePool {
    private static final int PAGE_BYTES = 4 << 20;
    private static final int MAX_PAGE_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() / 16 / PAGE_BYTES, 8, 256);

    private final Deque<ByteBuffer> freePages = new ArrayDeque<>();
    private int pageCount;

    /** Returns at least {@code byteCount} bytes: a page, or a heap buffer if none is left or large enough. */
    synchronized ByteBuffer acquireBuffer(int byteCount) {
        if (byteCount > PAGE_BYTES || (freePages.isEmpty() && pageCount == MAX_PAGE_COUNT)) {
            return ByteBuffer.allocate(byteCount);
        }
        if (freePages.isEmpty()) {
            pageCount++;
            return ByteBuffer.allocateDirect(PAGE_BYTES);
        }
        return freePages.pop().clear();
    }

    synchronized void releasePage(ByteBuffer page) {
        freePages.push(page);
    }
}
