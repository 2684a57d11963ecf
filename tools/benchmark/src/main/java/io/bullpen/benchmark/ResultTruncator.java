package io.bullpen.benchmark;

import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Bounds the disk use of a long run, by deleting the old results of the queries that will not be verified. */
final class ResultTruncator implements AutoCloseable {
    /** Records stay for at least this long, so the latency consumer has read them. */
    private static final int INTERVAL_MILLIS = 20_000;

    private final ThreadScheduler thread = new ThreadScheduler("result-truncator");
    private final Scope scope = new Scope(thread, _ -> {});
    private final Map<String, List<OffsetRange>> previousOffsets = new ConcurrentHashMap<>();
    private final LogService log;

    ResultTruncator(LogService log, List<String> topics) {
        this.log = log;
        scope.repeatWithDelay(INTERVAL_MILLIS, () -> {
            CompletableFuture<?> done = CompletableFuture.completedFuture(null);
            for (String topic : topics) {
                done = done.thenCompose(_ -> log.listOffsets(topic))
                        .thenCompose(offsets -> truncateTopic(topic, offsets));
            }
            return done;
        });
    }

    @Override
    public void close() {
        thread.close();
    }

    private CompletableFuture<?> truncateTopic(String topic, List<OffsetRange> offsets) {
        List<OffsetRange> previous = Objects.requireNonNullElse(previousOffsets.put(topic, offsets), List.of());
        return Futures.collectAll(IntStream.range(0, previous.size())
                .mapToObj(index -> log.deleteRecords(
                        new LogPartition(topic, index), previous.get(index).end()))
                .toList());
    }
}
