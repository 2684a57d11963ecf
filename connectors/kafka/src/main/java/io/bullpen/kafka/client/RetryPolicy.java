package io.bullpen.kafka.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long an operation is retried.
 *
 * @param propagationTimeout how long every answer must lack a partition before it counts as missing
 * @param minBackoffMillis the first pause between two attempts, which grows up to {@code maxBackoffMillis}
 */
public record RetryPolicy(Duration timeout, Duration propagationTimeout, long minBackoffMillis, long maxBackoffMillis) {
    /** Writes fail until a leader has removed a silent replica, which takes up to 45 s with Kafka's defaults. */
    public static final RetryPolicy DEFAULT = new RetryPolicy(Duration.ofSeconds(60), Duration.ofSeconds(5));

    private static final Logger LOG = LoggerFactory.getLogger(RetryPolicy.class);

    public RetryPolicy(Duration timeout, Duration propagationTimeout) {
        this(timeout, propagationTimeout, /* minBackoffMillis= */ 2, /* maxBackoffMillis= */ 100);
    }

    public static RetryPolicy forConfiguration(AdminClientConfig configuration) {
        return new RetryPolicy(
                Duration.ofMillis(configuration.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG)),
                DEFAULT.propagationTimeout,
                configuration.getLong(AdminClientConfig.RETRY_BACKOFF_MS_CONFIG),
                configuration.getLong(AdminClientConfig.RETRY_BACKOFF_MAX_MS_CONFIG));
    }

    public RetryPolicy withPropagationTimeout(Duration newPropagationTimeout) {
        return new RetryPolicy(timeout, newPropagationTimeout, minBackoffMillis, maxBackoffMillis);
    }

    /**
     * Repeats {@code attempt} while it throws {@link RetriableException}, and rethrows the last one at the timeout. The
     * timeout restarts after a slow response, of which a client reports only a few per operation, and it excludes the
     * growth of {@code throttledMillis}.
     */
    public <T> T callWithRetries(LongSupplier throttledMillis, Supplier<T> attempt) {
        LongSupplier unthrottledClock = () -> MonotonicTime.INSTANCE.hiResClockMs() - throttledMillis.getAsLong();
        long deadlineMillis = unthrottledClock.getAsLong() + timeout.toMillis();
        long startMillis = MonotonicTime.INSTANCE.hiResClockMs();
        Map<String, Integer> failureCounts = new LinkedHashMap<>();
        // Counts backoff rather than elapsed time, so that a pause of this process cannot confirm a single stale
        // answer.
        long missingMillis = 0;
        for (long backoffMillis = Math.max(1, minBackoffMillis);
                ;
                backoffMillis = Math.clamp(maxBackoffMillis, 1, Math.max(2, backoffMillis * 3 / 2))) {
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
                if (e instanceof SlowResponseException) {
                    LOG.warn("Retrying with a longer timeout: {}", e.getMessage());
                    deadlineMillis = unthrottledClock.getAsLong() + timeout.toMillis();
                }
                boolean missing = e instanceof MissingPartitionException;
                missingMillis = missing ? missingMillis + backoffMillis : 0;
                if (missing
                        ? missingMillis > propagationTimeout.toMillis()
                        : unthrottledClock.getAsLong() >= deadlineMillis) {
                    throw e;
                }
                LOG.debug("Retrying in {} ms after {}", backoffMillis, e.toString());
                MonotonicTime.INSTANCE.sleep(backoffMillis);
            }
        }
    }
}
