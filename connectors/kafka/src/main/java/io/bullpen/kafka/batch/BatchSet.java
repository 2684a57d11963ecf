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
    private final List<ByteBuffer> buffers = new ArrayList<>();
    private final Map<LogPartition, Deque<OutgoingBatch>> batches = new LinkedHashMap<>();

    BatchSet(PagePool pool) {
        this.pool = pool;
    }

    /** Returns each partition's batches in order. The sender removes those that are acknowledged. */
    public Map<LogPartition, Deque<OutgoingBatch>> getBatches() {
        return batches;
    }

    /** Any thread may call it. */
    synchronized ByteBuffer allocateBuffer(int byteCount) {
        if (buffers.isEmpty() && byteCount < MIN_PAGED_BYTES) {
            return ByteBuffer.allocate(byteCount);
        }
        ByteBuffer page = buffers.stream()
                .filter(buffer -> buffer.remaining() >= byteCount)
                .findFirst()
                .orElseGet(() -> addBuffer(byteCount));
        int start = page.position();
        return page.position(start + byteCount).slice(start, byteCount);
    }

    private ByteBuffer addBuffer(int byteCount) {
        ByteBuffer buffer = pool.acquireBuffer(byteCount);
        if (buffer.isDirect()) {
            buffers.add(buffer);
        }
        return buffer;
    }

    void addBatch(LogPartition partition, OutgoingBatch batch) {
        batches.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(batch);
    }

    @Override
    public synchronized void close() {
        buffers.forEach(pool::releasePage);
        buffers.clear();
    }
}
