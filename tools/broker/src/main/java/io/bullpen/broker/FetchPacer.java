package io.bullpen.broker;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import kafka.network.RequestChannel;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.network.Request;

/**
 * Limits how often a follower fetches. Both sides examine every shared partition for each
 * fetch, and a follower repeats it at once, so any steady trickle of appends keeps a core busy for each pair of brokers.
 */
final class FetchPacer implements InterceptingPoolFactory.Interceptor {
    static final String INTERVAL_PROPERTY = "bullpen.replica.fetch.interval.ms";

    private final long intervalNanos;
    private final Map<String, Long> dueNanosByFetcher = new ConcurrentHashMap<>();

    FetchPacer(KafkaConfig configuration) {
        Object value = configuration.originals().get(INTERVAL_PROPERTY);
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(
                (Integer) ConfigDef.parseType(INTERVAL_PROPERTY, value, ConfigDef.Type.INT));
    }

    @Override
    public boolean admitRequest(Request request, RequestChannel channel) {
        if (request.body() instanceof FetchRequest fetch && fetch.isFromFollower()) {
            String fetcher = request.header().clientId();
            long nowNanos = System.nanoTime();
            long delayNanos = dueNanosByFetcher.getOrDefault(fetcher, nowNanos) - nowNanos;
            if (delayNanos > 0) {
                CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(() -> channel.sendRequest(request));
                return false;
            }
            dueNanosByFetcher.put(fetcher, nowNanos + intervalNanos);
        }
        return true;
    }
}
