package io.bullpen.benchmark;

import io.bullpen.environment.Scope;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Bounds the disk use of a long run, by deleting the records that have been stored for {@code retention}. */
final class TopicTruncator implements AutoCloseable {
    private static final int INTERVAL_MILLIS = 20_000;

    private final ThreadScheduler thread = new ThreadScheduler("topic-truncator");
    private final Scope scope = new Scope(thread, _ -> {});
    private final LogService log;

    TopicTruncator(LogService log, List<String> topics, Duration retention) {
        this.log = log;
        scope.repeatWithDelay(INTERVAL_MILLIS, () -> {
            CompletableFuture<?> done = CompletableFuture.completedFuture(null);
            for (String topic : topics) {
                done = done.thenCompose(_ -> log.listOffsets(topic))
                        .thenAcceptAsync(
                                offsets -> scope.schedule(retention.toMillis(), () -> truncateTopic(topic, offsets)),
                                scope);
            }
            return done;
        });
    }

    @Override
    public void close() {
        thread.close();
    }

    /** The next interval repairs a failure. */
    private void truncateTopic(String topic, List<OffsetRange> offsets) {
        for (int index = 0; index < offsets.size(); index++) {
            var _ = log.deleteRecords(
                    new LogPartition(topic, index), offsets.get(index).end());
        }
    }
}
