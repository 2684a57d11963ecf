package io.bullpen.session.fanout;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.log.LogService;
import io.bullpen.session.read.ResultWriters;
import io.bullpen.session.read.Topic;
import io.bullpen.session.value.ReadBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The feeds of one coordinator. A feed exists while it has a cursor. Any thread may call it. */
public final class ResultFeeds {
    /** The buffers of a reader's fetches. */
    static final long READER_BYTES = 2 << 20;

    private static final long MAX_CACHE_BYTES = 64 << 20;
    private static final int CACHE_BUDGET_DIVISOR = 24;

    private final ClusterControl control;
    private final LogService log;
    private final ReadBudget budget;
    private final ChunkCache tailCache;
    private final ChunkCache historyCache;
    private final SharedRequest<Catalog> latestCatalog;

    // Guarded by this.
    private final Map<FeedId, Shared<ResultFeed>> feeds = new HashMap<>();
    private final Map<String, Shared<SharedRequest<Topic>>> topicRequests = new HashMap<>();

    /** Each version of a query decodes with its own columns. */
    private record FeedId(int queryId, String topicId, int partitionCount) {}

    private static final class Shared<T> {
        private final T value;
        private int userCount;

        Shared(T value) {
            this.value = value;
        }
    }

    /** Reserves the capacity of its caches in {@code budget}. */
    public ResultFeeds(ClusterControl control, LogService log, ReadBudget budget) {
        this.control = control;
        this.log = log;
        this.budget = budget;
        long cacheBytes = Math.min(MAX_CACHE_BYTES, budget.getCapacityBytes() / CACHE_BUDGET_DIVISOR);
        budget.reserveBytes(2 * cacheBytes);
        tailCache = new ChunkCache(cacheBytes);
        historyCache = new ChunkCache(cacheBytes);
        latestCatalog = new SharedRequest<>(control::readLatestCatalog);
    }

    public ClusterControl getControl() {
        return control;
    }

    public LogService getLog() {
        return log;
    }

    public ReadBudget getBudget() {
        return budget;
    }

    /** Is {@link Topic#describeTopic}, with one request for all clients that subscribe at once. */
    public Topic describeTopic(String name) throws InterruptedException {
        SharedRequest<Topic> request =
                acquire(topicRequests, name, () -> new SharedRequest<>(() -> Topic.requestTopic(log, name)));
        try {
            return Topic.awaitResponse(request.requestResponse());
        } finally {
            release(topicRequests, name, _ -> {});
        }
    }

    /** Opens a cursor at {@code offsets} that is woken by every fetch, and continues after a suspension of its query. */
    public FeedCursor openFollower(QueryEntry entry, Topic topic, long[] offsets) {
        // The query writes no partition that was added to its topic.
        return openCursor(entry, topic.selectPartitions(offsets.length), offsets, null, /* followsEveryFetch= */ true);
    }

    FeedCursor openCursor(
            QueryEntry entry, Topic topic, long[] offsets, @Nullable KeyFilter filter, boolean followsEveryFetch) {
        FeedId id = new FeedId(entry.query().id(), topic.id(), offsets.length);
        ResultFeed feed = acquire(feeds, id, () -> {
            budget.reserveBytes(READER_BYTES);
            ResultFeed created = new ResultFeed(
                    topic,
                    new ResultWriters(control, entry, topic.id()),
                    latestCatalog::requestResponse,
                    tailCache,
                    historyCache);
            created.start();
            return created;
        });
        return new FeedCursor(
                feed,
                offsets,
                topic.listEndOffsets(),
                filter,
                followsEveryFetch,
                () -> release(feeds, id, unused -> {
                    unused.close();
                    budget.releaseBytes(READER_BYTES);
                }));
    }

    private synchronized <K, T> T acquire(Map<K, Shared<T>> instances, K key, Supplier<T> factory) {
        Shared<T> shared = instances.computeIfAbsent(key, _ -> new Shared<>(factory.get()));
        shared.userCount++;
        return shared.value;
    }

    private synchronized <K, T> void release(Map<K, Shared<T>> instances, K key, Consumer<T> closeAction) {
        Shared<T> shared = Objects.requireNonNull(instances.get(key));
        if (--shared.userCount == 0) {
            instances.remove(key);
            closeAction.accept(shared.value);
        }
    }
}
