package io.bullpen.session.index;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.session.read.Topic;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Writes the snapshots of all indexes, one at a time. A new leader's writer fences that of the old one. Any thread may call it. */
final class SnapshotWriter implements AutoCloseable {
    /** Each part is a transaction of its own, so that a large snapshot reaches no transaction timeout. */
    private static final int PART_BYTES = 2 << 20;

    private final LogService log;
    private final Namespace namespace;
    private final Lock lock = new ReentrantLock(true);

    /** Guarded by lock. */
    private @Nullable LogWriter writer;

    SnapshotWriter(LogService log, Namespace namespace) {
        this.log = log;
        this.namespace = namespace;
    }

    /** Stores {@code view}, deletes the records below {@code obsoleteOffset}, and returns the first offset of the new snapshot. */
    long writeSnapshot(IndexEntry index, IndexTable.View view, long obsoleteOffset) throws InterruptedException {
        LogPartition partition = new LogPartition(namespace.getIndexTopic(index.name()), 0);
        lock.lockInterruptibly();
        try {
            if (obsoleteOffset == 0) {
                Topic.awaitResponse(SystemTopics.createIndexTopic(log, namespace, index.name()));
            }
            if (writer == null) {
                writer = Topic.awaitResponse(log.openWriter(namespace.getIndexWriterId()));
            }
            OffsetRange rowRange = writeRows(partition, view.rows());
            var manifest = new SnapshotManifest(
                    index.id(),
                    view.layout().columns(),
                    Arrays.stream(view.offsets()).boxed().toList(),
                    rowRange,
                    view.rows().size());
            var _ = commitValue(partition, SnapshotManifest.KEY, SnapshotManifest.JSON.encodeValue(manifest));
            if (obsoleteOffset > 0 && obsoleteOffset < rowRange.start()) {
                Topic.awaitResponse(log.deleteRecords(partition, obsoleteOffset));
            }
            return rowRange.start();
        } catch (InterruptedException | RuntimeException failure) {
            close();
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    /** Closes the current writer. The next snapshot opens another. */
    @Override
    public void close() {
        lock.lock();
        try {
            if (writer != null) {
                writer.close();
                writer = null;
            }
        } finally {
            lock.unlock();
        }
    }

    private OffsetRange writeRows(LogPartition partition, List<byte[]> rows) throws InterruptedException {
        Iterator<byte[]> remaining = rows.iterator();
        ByteWriter part = new ByteWriter();
        long start = Long.MAX_VALUE;
        OffsetRange written;
        do {
            part.setLength(0);
            while (remaining.hasNext() && part.getLength() < PART_BYTES) {
                part.writeSlice(ByteSlice.of(remaining.next()));
            }
            written = commitValue(partition, SnapshotManifest.ROWS_KEY, part.toSlice());
            start = Math.min(start, written.start());
        } while (remaining.hasNext());
        return new OffsetRange(start, written.end());
    }

    private OffsetRange commitValue(LogPartition partition, String key, ByteSlice value) throws InterruptedException {
        List<RecordChunk> chunks = List.of(StoredFormat.INDEX.encodeRecords(partition, key, value));
        return Objects.requireNonNull(
                Topic.awaitResponse(Objects.requireNonNull(writer).commit(chunks))
                        .get(partition));
    }
}
