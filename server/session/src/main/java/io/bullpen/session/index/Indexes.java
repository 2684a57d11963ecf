package io.bullpen.session.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.index.IndexChanges;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.fanout.ResultFeeds;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.read.Topic;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The indexes of one coordinator. It follows those in the catalog, and stores them while it leads. Any thread may call it. */
public final class Indexes implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Indexes.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final long DESCRIPTION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final ResultFeeds feeds;
    private final ClusterControl control;
    private final Namespace namespace;
    private final IndexMemory memory;
    private final SnapshotWriter writer;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("index-snapshots").unstarted(this::maintainIndexes);

    /** Is changed under the lock of this. */
    private final Map<Long, RunningIndex> runningById = new ConcurrentHashMap<>();

    private boolean closed;

    private static final class RunningIndex {
        private final IndexFollower follower;
        private volatile @Nullable String saveFailure;

        // Guarded by saveLock.
        private final Lock saveLock = new ReentrantLock();
        private final SnapshotSchedule schedule = new SnapshotSchedule();
        private long lastSnapshotOffset;
        private @Nullable TopicDescription results;
        private long describedNanos;

        RunningIndex(IndexFollower follower) {
            this.follower = follower;
        }
    }

    public Indexes(ResultFeeds feeds, Namespace namespace) {
        this.feeds = feeds;
        this.control = feeds.getControl();
        this.namespace = namespace;
        memory = new IndexMemory(feeds.getBudget());
        writer = new SnapshotWriter(feeds.getLog(), namespace);
    }

    /** Starts to load the indexes before they are read, and to store them periodically. */
    public void start() {
        thread.start();
    }

    /** Blocks until the new {@code index} is current and stored, and throws if it fails. */
    public void awaitCreation(IndexEntry index) throws InterruptedException {
        // The statement has checked the definitions in the catalog, from which a gap may have removed some.
        Catalog catalog = control.getCatalog();
        QueryEntry query = CatalogLookup.requireQuery(catalog, index.query());
        IndexChanges.checkStableKey(
                query, CommittedRows.listDefinitions(feeds.getLog(), catalog, query), index.keyColumns());
        RunningIndex running = getRunning(index);
        IndexTable table = running.follower.awaitCurrentTable(ChronoUnit.FOREVER.getDuration());
        saveIfDue(running, table);
    }

    /** Frees the indexes that have left the catalog. */
    public synchronized void closeDropped() {
        Catalog catalog = control.getCatalog();
        for (RunningIndex running : List.copyOf(runningById.values())) {
            IndexEntry index = running.follower.getIndex();
            if (closed || !index.equals(catalog.indexes().get(index.name()))) {
                runningById.remove(index.id());
                running.follower.close();
            }
        }
    }

    /** Returns the rows of {@code SHOW INDEXES}. */
    public ResultTable listIndexes(ReadAccess access) {
        record Row(
                IndexEntry index,
                IndexFollower.Status status,
                @Nullable String saveFailure) {}
        List<Row> rows = new ArrayList<>();
        for (IndexEntry index : access.getCatalog().indexes().values()) {
            findRunning(index)
                    .filter(_ -> access.canDescribe(index.name()))
                    .ifPresent(running -> rows.add(new Row(index, running.follower.getStatus(), running.saveFailure)));
        }
        return new ResultTableBuilder<>(rows)
                .addText("name", row -> row.index().name())
                .addText("query", row -> row.index().query())
                .addText("columns", row -> String.join(", ", row.index().keyColumns()))
                .addText("state", row -> row.status().state())
                .addInteger("rows", row -> row.status().size().rowCount())
                .addInteger("memory_bytes", row -> row.status().size().byteCount())
                .addInteger(
                        "delay_millis",
                        row -> Optional.ofNullable(row.status().delay())
                                .map(Duration::toMillis)
                                .orElse(null))
                .addTime("rows_since", row -> row.index().startNanos())
                .addText("owner", row -> row.index().owner())
                .addText(
                        "detail",
                        row -> row.status().detail() != null ? row.status().detail() : row.saveFailure())
                .build();
    }

    @Override
    public synchronized void close() {
        closed = true;
        thread.interrupt();
        closeDropped();
    }

    ResultFeeds getFeeds() {
        return feeds;
    }

    IndexFollower getFollower(IndexEntry index) {
        return getRunning(index).follower;
    }

    private RunningIndex getRunning(IndexEntry index) {
        return findRunning(index)
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT, "index \"%s\" has been dropped".formatted(index.name())));
    }

    private Optional<RunningIndex> findRunning(IndexEntry index) {
        return Optional.ofNullable(runningById.get(index.id())).or(() -> startFollower(index));
    }

    private synchronized Optional<RunningIndex> startFollower(IndexEntry index) {
        if (closed || !index.equals(control.getCatalog().indexes().get(index.name()))) {
            return Optional.empty();
        }
        return Optional.of(runningById.computeIfAbsent(index.id(), _ -> {
            IndexFollower follower = new IndexFollower(index, feeds, namespace, memory);
            follower.start();
            return new RunningIndex(follower);
        }));
    }

    private void maintainIndexes() {
        try {
            while (true) {
                closeDropped();
                if (control.hasLoadedCatalog()) {
                    control.getCatalog().indexes().values().forEach(this::findRunning);
                }
                boolean failed = false;
                for (RunningIndex running : runningById.values()) {
                    failed |= control.isLeader() && !trySave(running);
                }
                if (!control.isLeader()) {
                    writer.close();
                }
                Thread.sleep(failed ? RETRY_DELAY : POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            writer.close();
        }
    }

    private boolean trySave(RunningIndex running) throws InterruptedException {
        // A table that is behind could replace a later snapshot of the previous leader.
        IndexTable table = running.follower.findCurrentTable();
        try {
            if (table != null) {
                saveIfDue(running, table);
            }
            return true;
        } catch (RuntimeException failure) {
            if (running.saveFailure == null) {
                LOGGER.warn(
                        "Cannot store index {}: {}", running.follower.getIndex().name(), failure.getMessage());
            }
            running.saveFailure = "the last snapshot failed: " + failure.getMessage();
            return false;
        }
    }

    private void saveIfDue(RunningIndex running, IndexTable table) throws InterruptedException {
        running.saveLock.lockInterruptibly();
        try {
            IndexTable.Size size = table.getSize();
            long nowNanos = System.nanoTime();
            if (running.schedule.isDue(size, memory.getTotalBytes(), nowNanos)
                    || running.schedule.approachesRetention(size, describeResults(running), nowNanos)) {
                // The previous snapshot remains, because another coordinator may be reading it. A failure may mean that
                // the topic is missing.
                long previousOffset = running.lastSnapshotOffset;
                running.lastSnapshotOffset = 0;
                try (IndexTable.View view = table.shareRows(null)) {
                    running.lastSnapshotOffset =
                            writer.writeSnapshot(running.follower.getIndex(), view, previousOffset);
                }
                running.schedule.recordSnapshot(size, System.nanoTime());
                running.saveFailure = null;
            }
        } finally {
            running.saveLock.unlock();
        }
    }

    private TopicDescription describeResults(RunningIndex running) throws InterruptedException {
        if (running.results == null || System.nanoTime() - running.describedNanos > DESCRIPTION_LIFETIME_NANOS) {
            String topic = CatalogLookup.requireQuery(
                            control.getCatalog(), running.follower.getIndex().query())
                    .topic();
            running.results = Topic.awaitResponse(feeds.getLog().describeTopic(topic))
                    .orElseThrow(() -> new QueryException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "topic \"%s\" has been deleted".formatted(topic)));
            running.describedNanos = System.nanoTime();
        }
        return running.results;
    }
}
