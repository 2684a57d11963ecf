package io.bullpen.kafka.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.utils.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long an operation is retried.
 *
 * @param propagationTimeout how long every answer must lack a partition before it counts as missing
 */
public record RetryPolicy(Duration timeout, Duration propagationTimeout) {
    public static final RetryPolicy DEFAULT = new RetryPolicy(Duration.ofSeconds(20), Duration.ofSeconds(5));

    private static final Logger LOG = LoggerFactory.getLogger(RetryPolicy.class);
    private static final long MIN_BACKOFF_MILLIS = 2;
    private static final long MAX_BACKOFF_MILLIS = 100;

    /**
     * Repeats {@code attempt} while it throws {@link RetriableException}, and rethrows the last one at the timeout. The
     * timeout restarts after a slow response, of which a client reports only a few per operation.
     */
    public <T> T callWithRetries(Supplier<T> attempt) {
        Timer timer = MonotonicTime.INSTANCE.timer(timeout);
        long startMillis = MonotonicTime.INSTANCE.hiResClockMs();
        Map<String, Integer> failureCounts = new LinkedHashMap<>();
        // Counts backoff rather than elapsed time, so that a pause of this process cannot confirm a single stale
        // answer.
        long missingMillis = 0;
        for (long backoffMillis = MIN_BACKOFF_MILLIS;
                ;
                backoffMillis = Math.min(backoffMillis * 3 / 2, MAX_BACKOFF_MILLIS)) {
            try {
                T result = attempt.get();
                long durationMillis = MonotonicTime.INSTANCE.hiResClockMs() - startMillis;
                if (durationMillis > BrokerClient.PROBE_DELAY_MILLIS && !failureCounts.isEmpty()) {
                    LOG.info(
                            "A Kafka request succeeded after {} ms and the failures {}", durationMillis, failureCounts);
                }
                return result;
            } catch (RetriableException e) {
                failureCounts.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                timer.update();
                if (e instanceof SlowResponseException) {
                    LOG.warn("Retrying with a longer timeout: {}", e.getMessage());
                    timer.reset(timeout.toMillis());
                }
                boolean missing = e instanceof MissingPartitionException;
                missingMillis = missing ? missingMillis + backoffMillis : 0;
                if (missing ? missingMillis > propagationTimeout.toMillis() : timer.isExpired()) {
                    throw e;
                }
                LOG.debug("Retrying in {} ms after {}", backoffMillis, e.toString());
                MonotonicTime.INSTANCE.sleep(backoffMillis);
            }
        }
    }
}
