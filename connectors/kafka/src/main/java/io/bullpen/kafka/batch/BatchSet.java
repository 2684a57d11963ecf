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

    ByteBuffer allocateBuffer(int byteCount) {
        if (buffers.isEmpty() || buffers.getLast().remaining() < byteCount) {
            buffers.add(pool.acquireBuffer(byteCount));
        }
        ByteBuffer page = buffers.getLast();
        int start = page.position();
        return page.position(start + byteCount).slice(start, byteCount);
    }

    void addBatch(LogPartition partition, OutgoingBatch batch) {
        batches.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(batch);
    }

    @Override
    public void close() {
        buffers.forEach(pool::releaseBuffer);
        buffers.clear();
    }
}
