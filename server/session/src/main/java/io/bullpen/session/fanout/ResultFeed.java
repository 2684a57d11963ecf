package io.bullpen.session.fanout;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.read.ResultReader;
import io.bullpen.session.read.ResultWriters;
import io.bullpen.session.read.Topic;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the newest records of one result topic on its own thread, whenever a cursor waits for them. */
final class ResultFeed implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultFeed.class);

    private final ResultWriters writers;
    private final Function<List<OffsetRange>, ResultReader> readerFactory;
    private final ChunkStore chunks;
    private final WaitingCursors waiters;
    private final Thread thread;

    // Only the feed's thread uses these.
    private final FeedDelay delay;
    private @Nullable ResultReader reader;
    private long[] readOffsets = {};

    /** The start of the fetch whose records are not all published, or {@link FeedCursor#NEVER}. */
    private long unfinishedFetchNanos = FeedCursor.NEVER;

    ResultFeed(
            Topic topic,
            ResultWriters writers,
            Supplier<CompletableFuture<Catalog>> latestCatalog,
            ChunkCache tailCache,
            ChunkCache historyCache) {
        this.writers = writers;
        int nextId = writers.control().getCatalog().nextId();
        readerFactory = ranges -> new ResultReader(topic, ranges, writers, nextId, latestCatalog);
        chunks = new ChunkStore(topic.offsets().size(), tailCache, historyCache, readerFactory);
        waiters = new WaitingCursors(topic.listEndOffsets());
        delay = new FeedDelay(topic.offsets().size());
        // A virtual thread would queue behind all the subscribers that it has woken.
        thread = Thread.ofPlatform()
                .daemon()
                .name("feed-" + writers.entry().query().name())
                .unstarted(this::serveCursors);
    }

    void start() {
        thread.start();
    }

    ChunkStore getChunks() {
        return chunks;
    }

    WaitingCursors getWaiters() {
        return waiters;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void serveCursors() {
        try {
            while (true) {
                long[] offsets = waiters.awaitDemand();
                try {
                    publishNextChunks(offsets);
                } catch (QueryException failure) {
                    failWaiters(failure, offsets);
                } catch (RuntimeException failure) {
                    LOGGER.error(
                            "Reading topic {} failed unexpectedly",
                            writers.entry().topic(),
                            failure);
                    failWaiters(new QueryException(SqlState.INTERNAL_ERROR, "internal error: " + failure), offsets);
                }
                chunks.closeIdleReader();
            }
        } catch (InterruptedException _) {
            closeReader();
            chunks.close();
        }
    }

    private void publishNextChunks(long[] offsets) throws InterruptedException {
        ResultReader tailReader = seekReader(offsets);
        if (unfinishedFetchNanos == FeedCursor.NEVER) {
            unfinishedFetchNanos = System.nanoTime();
            boolean wasFinished = writers.areFinished();
            if (!tailReader.fetchRecords() && wasFinished && tailReader.hasFetchedToLogEnd()) {
                waiters.failWaiters(writers.createDropError(), offsets, /* isEndOfQuery= */ true);
            }
        }
        List<CachedChunk> added = chunks.addTailChunks(tailReader);
        for (CachedChunk chunk : added) {
            readOffsets[chunk.getRows().getPartition()] =
                    chunk.getRows().getRange().end();
        }
        long completeNanos = FeedCursor.NEVER;
        if (!tailReader.hasUnreadChunks()) {
            completeNanos = delay.recordFetch(unfinishedFetchNanos, readOffsets, tailReader::getHighWatermark);
            unfinishedFetchNanos = FeedCursor.NEVER;
        }
        waiters.publishChunks(added, new WaitingCursors.Tail(readOffsets, completeNanos));
    }

    private ResultReader seekReader(long[] offsets) {
        if (reader == null || !Arrays.equals(offsets, readOffsets)) {
            List<OffsetRange> ranges = Arrays.stream(offsets)
                    .mapToObj(offset -> new OffsetRange(offset, Long.MAX_VALUE))
                    .toList();
            reader = Objects.requireNonNullElseGet(reader, () -> readerFactory.apply(ranges));
            reader.resetRanges(ranges);
            readOffsets = offsets.clone();
            unfinishedFetchNanos = FeedCursor.NEVER;
        }
        return reader;
    }

    private void failWaiters(QueryException failure, long[] offsets) {
        closeReader();
        waiters.failWaiters(failure, offsets, /* isEndOfQuery= */ false);
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
