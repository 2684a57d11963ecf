package io.bullpen.dataflow.source;

import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Repeats the fetch of missing records while their copies can still reach the archive. Retention removes a record with an old
 * timestamp at any moment after its arrival, and a {@link io.bullpen.dataflow.archive.TailReader} may hold it in memory then.
 */
final class ArchiveWait {
    /** Includes the creation of the archive's topic and writer. */
    private static final int TIMEOUT_MILLIS = 10_000;

    private static final int RETRY_MILLIS = 50;

    private final Scope scope;
    private final LogService log;
    private final String topic;

    /** The message of a failure names its partition and offset. */
    private final Map<String, Long> deadlineMillisByMessage = new HashMap<>();

    ArchiveWait(Scope scope, LogService log, String topic) {
        this.scope = scope;
        this.log = log;
        this.topic = topic;
    }

    /** Later calls either {@code retry}, or {@code failureHandler} with {@code failure}. */
    void onFailure(Throwable failure, Runnable retry, Consumer<Throwable> failureHandler) {
        String message = String.valueOf(failure.getMessage());
        Long deadlineMillis = deadlineMillisByMessage.get(message);
        deadlineMillisByMessage.values().removeIf(other -> other < scope.getElapsedMillis() - TIMEOUT_MILLIS);
        if (!LogException.isDataMissing(failure)) {
            failureHandler.accept(failure);
        } else if (deadlineMillis == null) {
            scope.whenDone(
                    log.describeTopic(topic),
                    found -> {
                        boolean hasTail = found.filter(
                                        source -> !source.logAppendTime() && source.retentionMillis() >= 0)
                                .isPresent();
                        deadlineMillisByMessage.put(message, scope.getElapsedMillis() + (hasTail ? TIMEOUT_MILLIS : 0));
                        onFailure(failure, retry, failureHandler);
                    },
                    failureHandler);
        } else if (scope.getElapsedMillis() < deadlineMillis) {
            scope.schedule(RETRY_MILLIS, retry);
        } else {
            failureHandler.accept(failure);
        }
    }
}
