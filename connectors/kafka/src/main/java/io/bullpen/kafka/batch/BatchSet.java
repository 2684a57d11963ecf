package io.bullpen.kafka.batch;

import io.bullpen.environment.log.LogPartition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The batches of one commit or append, and the pooled memory that holds them until {@link #close}. */
public final class BatchSet implements AutoCloseable {
    /** A smaller batch takes no page for itself. */
    private static final int MIN_PAGED_BYTES = 16 << 10;

    private final PagePool pool;
    private final List<ByteBuffer> pages = new ArrayList<>();
    private final List<ByteBuffer> idlePages = new ArrayList<>();
    private final Map<LogPartition, Deque<OutgoingBatch>> batches = new LinkedHashMap<>();

    BatchSet(PagePool pool) {
        this.pool = pool;
    }

    /** Returns each partition's batches in order. The sender removes those that are acknowledged. */
    public Map<LogPartition, Deque<OutgoingBatch>> getBatches() {
        return batches;
    }

    public long countBytes() {
        return batches.values().stream()
                .flatMap(Deque::stream)
                .mapToLong(batch -> batch.buffer().limit())
                .sum();
    }

    /** Returns a buffer with at least {@code byteCount} remaining, until {@link #returnBuffer}. Any thread may call it. */
    synchronized ByteBuffer borrowBuffer(int byteCount) {
        for (int index = 0; index < idlePages.size(); index++) {
            if (idlePages.get(index).remaining() >= byteCount) {
                return idlePages.remove(index);
            }
        }
        ByteBuffer buffer =
                byteCount < MIN_PAGED_BYTES ? ByteBuffer.allocate(byteCount) : pool.acquireBuffer(byteCount);
        if (buffer.isDirect()) {
            pages.add(buffer);
        }
        return buffer;
    }

    /** Offers the bytes from the position of {@code buffer} on to other batches. */
    synchronized void returnBuffer(ByteBuffer buffer) {
        if (buffer.isDirect()) {
            idlePages.add(buffer);
        }
    }

    void addBatch(LogPartition partition, OutgoingBatch batch) {
        batches.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(batch);
    }

    @Override
    public synchronized void close() {
        pages.forEach(pool::releasePage);
        pages.clear();
        idlePages.clear();
    }
}
