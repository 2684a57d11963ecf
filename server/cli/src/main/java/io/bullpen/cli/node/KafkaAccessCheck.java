package io.bullpen.cli.node;

import io.bullpen.catalog.Namespace;
import io.bullpen.cli.CommandException;
import io.bullpen.cluster.coordinator.SystemTopics;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.kafka.KafkaLogService;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a missing permission or broker feature at start-up, and not when a statement or a failover first needs it. */
final class KafkaAccessCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaAccessCheck.class);
    private static final int TIMEOUT_SECONDS = 10;

    private KafkaAccessCheck() {}

    /** Fails only on a refusal, because a node must be able to start while Kafka is degraded. */
    static void checkAccess(KafkaLogService log, Namespace namespace) {
        try {
            SystemTopics.createClusterTopics(log, namespace)
                    .thenCompose(_ ->
                            log.checkPermissions(namespace.getCatalogPartition().topic()))
                    .thenCompose(_ -> log.openWriter(namespace.prefix() + ".access-check"))
                    .thenAccept(LogWriter::close)
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof LogException error && error.getReason() == LogException.Reason.REFUSED) {
                throw new CommandException(
                        "%s (Bullpen needs all operations on the topics and transactional IDs that begin with \"%s.\")"
                                .formatted(error.getMessage(), namespace.prefix()),
                        error);
            }
            LOGGER.warn("Could not check the Kafka permissions: {}", failure.getMessage());
        }
    }
}
