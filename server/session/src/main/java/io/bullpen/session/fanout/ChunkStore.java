package io.bullpen.session.fanout;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.read.ResultChunk;
import io.bullpen.session.read.ResultReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cached chunks of one feed. A cursor that needs an absent one loads it here, for all cursors. Any thread may call it. */
final class ChunkStore implements AutoCloseable {
    private static final long READER_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One load or publication adds at most this fraction of a cache, so that it does not evict its own chunks. */
    private static final int CACHE_DIVISOR = 16;

    private final List<ConcurrentSkipListMap<Long, CachedChunk>> chunksByPartition;
    private final ChunkCache tailCache;

    /** Apart from {@code tailCache}, so that a scan of a whole topic does not evict the newest chunks. */
    private final ChunkCache historyCache;

    private final Function<List<OffsetRange>, ResultReader> readerFactory;
    private final Lock historyLock = new ReentrantLock(true);

    // Guarded by historyLock.
    private @Nullable ResultReader historyReader;
    private long lastLoadNanos;

    ChunkStore(
            int partitionCount,
            ChunkCache tailCache,
            ChunkCache historyCache,
            Function<List<OffsetRange>, ResultReader> readerFactory) {
        this.chunksByPartition = Stream.generate(ConcurrentSkipListMap<Long, CachedChunk>::new)
                .limit(partitionCount)
                .toList();
        this.tailCache = tailCache;
        this.historyCache = historyCache;
        this.readerFactory = readerFactory;
    }

    @Nullable
    CachedChunk findChunk(int partition, long offset) {
        Map.Entry<Long, CachedChunk> entry = chunksByPartition.get(partition).floorEntry(offset);
        return entry != null && entry.getValue().getRows().getRange().contains(offset) ? entry.getValue() : null;
    }

    /** Caches and returns the next fetched chunks of {@code tailReader}, or none if it must fetch. */
    List<CachedChunk> addTailChunks(ResultReader tailReader) {
        return addChunks(tailReader, tailCache);
    }

    /** Fetches once from {@code offsets} toward {@code endOffsets}, unless another cursor has loaded one of those chunks meanwhile. Returns false if the log has none of them yet. */
    boolean loadHistory(long[] offsets, long[] endOffsets) throws InterruptedException {
        historyLock.lockInterruptibly();
        try {
            List<OffsetRange> ranges = new ArrayList<>();
            for (int partition = 0; partition < offsets.length; partition++) {
                if (offsets[partition] < endOffsets[partition] && findChunk(partition, offsets[partition]) != null) {
                    return true;
                }
                Long cachedStart = chunksByPartition.get(partition).higherKey(offsets[partition]);
                long end = Math.min(endOffsets[partition], Objects.requireNonNullElse(cachedStart, Long.MAX_VALUE));
                ranges.add(new OffsetRange(offsets[partition], Math.max(offsets[partition], end)));
            }
            return fetchHistory(ranges);
        } finally {
            historyLock.unlock();
        }
    }

    void closeIdleReader() {
        if (historyLock.tryLock()) {
            try {
                if (System.nanoTime() - lastLoadNanos > READER_IDLE_NANOS) {
                    closeReader();
                }
            } finally {
                historyLock.unlock();
            }
        }
    }

    @Override
    public void close() {
        historyLock.lock();
        try {
            closeReader();
        } finally {
            historyLock.unlock();
        }
    }

    private boolean fetchHistory(List<OffsetRange> ranges) throws InterruptedException {
        ResultReader reader = Objects.requireNonNullElseGet(historyReader, () -> readerFactory.apply(ranges));
        historyReader = reader;
        try {
            reader.resetRanges(ranges);
            boolean advanced = reader.isFinished() || reader.fetchRecords();
            var _ = addChunks(reader, historyCache);
            lastLoadNanos = System.nanoTime();
            return advanced;
        } catch (InterruptedException | RuntimeException failure) {
            closeReader();
            throw failure;
        }
    }

    private List<CachedChunk> addChunks(ResultReader reader, ChunkCache cache) {
        List<CachedChunk> added = new ArrayList<>();
        for (long byteCount = 0; byteCount <= cache.getCapacityBytes() / CACHE_DIVISOR; ) {
            ResultChunk chunk = reader.readChunk();
            if (chunk == null) {
                break;
            }
            added.add(cache.addChunk(chunk, chunksByPartition.get(chunk.getPartition())));
            byteCount += chunk.countBytes();
        }
        return added;
    }

    private void closeReader() {
        if (historyReader != null) {
            historyReader.close();
            historyReader = null;
        }
    }
}
