package io.bullpen.session.index;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.fanout.FeedCursor;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.read.ResultWriters;
import io.bullpen.session.read.Topic;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores one index and keeps it current, on its own thread. It retries after every failure. Any thread may call it. */
final class IndexFollower implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexFollower.class);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);

    /** Applies while a retry would load the snapshot again. */
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(8);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final IndexEntry index;
    private final ResultFeeds feeds;
    private final SnapshotReader snapshots;
    private final IndexMemory memory;
    private final Thread thread;

    private volatile @Nullable LoadedTable loaded;
    private volatile @Nullable QueryException failure;
    private volatile boolean closed;

    /** The size at which the table was last discarded for lack of memory. Only the follower's thread uses it. */
    private long evictedBytes;

    /** A table, from the start of its restore. */
    private static final class LoadedTable {
        private final IndexTable table;
        private final IndexMemory.Account account;
        private final long startNanos = System.nanoTime();
        private volatile long completeNanos = FeedCursor.NEVER;

        LoadedTable(IndexTable table, IndexMemory.Account account) {
            this.table = table;
            this.account = account;
        }

        void countMemory() {
            account.setBytes(table.getSize().byteCount(), completeNanos != FeedCursor.NEVER);
        }
    }

    /** {@code delay} is null until the index has caught up once. */
    record Status(
            String state,
            IndexTable.Size size,
            @Nullable Duration delay,
            @Nullable String detail) {}

    IndexFollower(IndexEntry index, ResultFeeds feeds, Namespace namespace, IndexMemory memory) {
        this.index = index;
        this.feeds = feeds;
        this.memory = memory;
        snapshots = new SnapshotReader(feeds.getLog(), namespace, index);
        thread = Thread.ofPlatform().daemon().name("index-" + index.name()).unstarted(this::followUntilClosed);
    }

    void start() {
        thread.start();
    }

    IndexEntry getIndex() {
        return index;
    }

    /** Returns the table if it has every row that was visible 2 s ago, or else null. */
    @Nullable
    IndexTable findCurrentTable() {
        LoadedTable current = loaded;
        return current != null && !closed && current.completeNanos >= System.nanoTime() - MAX_DELAY_NANOS
                ? current.table
                : null;
    }

    /** Blocks until {@link #findCurrentTable} succeeds, and throws if the index has failed or {@code timeout} passes. */
    IndexTable awaitCurrentTable(Duration timeout) throws InterruptedException {
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL_INTERVAL)) {
            IndexTable table = findCurrentTable();
            if (table != null) {
                return table;
            }
            QueryException cause = failure;
            if (closed) {
                throw new QueryException(
                        SqlState.UNDEFINED_OBJECT, "index \"%s\" has been dropped".formatted(index.name()));
            }
            if (cause != null) {
                throw new QueryException(
                        cause.getState(),
                        "index \"%s\" is unavailable: %s".formatted(index.name(), cause.getMessage()));
            }
            if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "index \"%s\" is more than 2 s behind its query, and has not caught up within %d s; see SHOW INDEXES, and try again"
                                .formatted(index.name(), timeout.toSeconds()));
            }
        }
    }

    Status getStatus() {
        LoadedTable current = loaded;
        QueryException cause = failure;
        long completeNanos = current == null ? FeedCursor.NEVER : current.completeNanos;
        String lateState = cause != null ? "failed" : completeNanos == FeedCursor.NEVER ? "loading" : "behind";
        return new Status(
                findCurrentTable() != null ? "current" : lateState,
                current == null ? new IndexTable.Size(0, 0, 0, 0) : current.table.getSize(),
                completeNanos == FeedCursor.NEVER ? null : Duration.ofNanos(System.nanoTime() - completeNanos),
                cause == null ? null : cause.getMessage());
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void followUntilClosed() {
        Duration retryDelay = MIN_RETRY_DELAY;
        try {
            while (!closed) {
                try {
                    if (evictedBytes <= memory.getFreeBytes() / 2 || evictedBytes == 0) {
                        followVersion();
                        continue;
                    }
                } catch (RuntimeException cause) {
                    recordFailure(cause);
                }
                Thread.sleep(retryDelay);
                retryDelay = loaded != null || evictedBytes > 0
                        ? MIN_RETRY_DELAY
                        : Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
            }
        } catch (InterruptedException _) {
            // Only close interrupts this thread.
        } finally {
            discardTable();
        }
    }

    private void recordFailure(RuntimeException cause) {
        QueryException error = cause instanceof QueryException known
                ? known
                : new QueryException(SqlState.INTERNAL_ERROR, "internal error: " + cause);
        QueryException previous = failure;
        if (!closed && (previous == null || !Objects.equals(previous.getMessage(), error.getMessage()))) {
            LOGGER.warn(
                    "Index {} has failed: {}",
                    index.name(),
                    error.getMessage(),
                    cause instanceof QueryException ? null : cause);
        }
        LoadedTable current = loaded;
        if (current != null && current.account.isEvicted()) {
            evictedBytes = current.table.getSize().byteCount();
            discardTable();
        }
        failure = error;
    }

    /** Returns when the query has another version. */
    private void followVersion() throws InterruptedException {
        QueryEntry version = CatalogLookup.requireQuery(feeds.getControl().getCatalog(), index.query());
        Topic topic = feeds.describeTopic(version.topic());
        new ResultWriters(feeds.getControl(), version, topic.id()).requireCompatible(true);
        LoadedTable current = loaded;
        if (current == null || !isRetained(topic, current.table.getOffsets())) {
            // The leader may have stored a later snapshot than this coordinator's table.
            discardTable();
            current = restoreTable(version);
        }
        ResultApplier applier = new ResultApplier(current.table, feeds.getControl(), version);
        try (FeedCursor cursor = feeds.openFollower(version, topic, current.table.getOffsets())) {
            while (!applier.isReplaced() && !closed) {
                boolean hasMore = applier.applyRows(cursor);
                current.countMemory();
                // A restored table must have passed every earlier one, so that no reader goes backward.
                if (!applier.isReplaced()
                        && cursor.getCompleteNanos() >= Math.max(current.startNanos, current.completeNanos)) {
                    current.completeNanos = cursor.getCompleteNanos();
                }
                if (!hasMore && !applier.isReplaced()) {
                    cursor.awaitRows(Long.MAX_VALUE);
                    failure = null;
                }
            }
        }
    }

    private LoadedTable restoreTable(QueryEntry version) throws InterruptedException {
        Optional<SnapshotManifest> manifest = snapshots.findManifest();
        long[] offsets = manifest.map(SnapshotManifest::offsets).orElse(index.startOffsets()).stream()
                .mapToLong(Long::longValue)
                .toArray();
        // Only offsets that are listed now are at least those of the snapshot.
        if (!isRetained(feeds.describeTopic(version.topic()), offsets)) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "topic \"%s\" has lost results that the index had not stored; drop the index and create it again"
                            .formatted(version.topic()));
        }
        RowLayout layout = manifest.map(stored ->
                        new RowLayout(stored.columns(), index.keyColumns().size()))
                .orElseGet(() ->
                        RowLayout.of(index.keyColumns(), version.query().plan().columns()));
        LoadedTable restored = new LoadedTable(new IndexTable(layout, offsets), memory.openAccount());
        loaded = restored;
        evictedBytes = 0;
        try {
            if (manifest.isPresent()) {
                snapshots.loadRows(manifest.get(), restored.table, restored::countMemory);
            }
            return restored;
        } catch (RuntimeException cause) {
            evictedBytes =
                    restored.account.isEvicted() ? restored.table.getSize().byteCount() : 0;
            discardTable();
            throw cause;
        }
    }

    private boolean isRetained(Topic topic, long[] offsets) {
        return topic.id().equals(index.topicId())
                && topic.offsets().size() >= offsets.length
                && IntStream.range(0, offsets.length)
                        .allMatch(partition -> topic.offsets().get(partition).start() <= offsets[partition]
                                && offsets[partition]
                                        <= topic.offsets().get(partition).end());
    }

    private void discardTable() {
        LoadedTable current = loaded;
        loaded = null;
        if (current != null) {
            current.account.close();
        }
    }
}
