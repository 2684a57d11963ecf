package io.bullpen.cluster.storage;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences writers again whose transactions could not end in an unavailable result topic. Kafka can drop those markers
 * meanwhile, which would block the topic's consumers. Each term repeats this, so no progress is stored.
 */
public final class StalledWriterFencer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StalledWriterFencer.class);
    private static final int POLL_MILLIS = 5000;

    private final ClusterControl control;
    private final LogService log;
    private final String positionTopic;
    private final Scope term;
    private final Set<QueryFailure> fencedFailures = new HashSet<>();

    public StalledWriterFencer(ClusterControl control, LogService log, Namespace namespace, Scope term) {
        positionTopic = namespace.getPositionPartition().topic();
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        term.repeatWithDelay(POLL_MILLIS, () -> {
            List<QueryFailure> failures = control.getCatalog().failures();
            fencedFailures.retainAll(failures);
            // Failures can share writers, which must not be fenced concurrently.
            CompletableFuture<Void> done = CompletableFuture.allOf();
            for (QueryFailure failure : failures) {
                if (!failure.stalledWriterIds().isEmpty() && !fencedFailures.contains(failure)) {
                    done = done.thenCompose(_ -> fenceWriters(failure));
                }
            }
            return done;
        });
    }

    private CompletableFuture<Void> fenceWriters(QueryFailure failure) {
        return log.fenceWriters(failure.stalledWriterIds(), List.of(positionTopic, failure.topic()))
                .thenAcceptAsync(
                        unavailableTopics -> {
                            if (unavailableTopics.isEmpty()) {
                                fencedFailures.add(failure);
                            }
                        },
                        term)
                .exceptionally(error -> {
                    LOGGER.info("Cannot end the transactions in topic {} yet: {}", failure.topic(), error.getMessage());
                    return null;
                });
    }
}
