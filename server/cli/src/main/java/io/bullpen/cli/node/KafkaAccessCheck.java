package io.bullpen.cli.node;

import io.bullpen.catalog.Namespace;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.Durations;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.kafka.KafkaLogService;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/**
 * Finds a missing permission or broker feature at start-up, and not when a statement or a failover first needs it. It
 * also corrects Bullpen's topics if their settings can lose data.
 */
final class KafkaAccessCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaAccessCheck.class);
    private static final int TIMEOUT_SECONDS = 10;
    private static final String TRANSACTION_TOPIC = "__transaction_state";

    @Option(
            names = "--unsafe-topics",
            paramLabel = "ACTION",
            description = "What to do with topics of Bullpen whose settings can lose data: correct or keep.")
    private UnsafeTopicAction unsafeTopicAction = UnsafeTopicAction.CORRECT;

    @Option(
            names = "--side-output-retention",
            paramLabel = "DURATION",
            converter = RetentionConverter.class,
            description =
                    "How long Kafka keeps late, rejected and error records, or unlimited. Default: unchanged, at first unlimited.")
    private @Nullable Long sideOutputRetentionMillis;

    /** Returns the value of Kafka's {@code retention.ms}. */
    static final class RetentionConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            long retentionMillis = text.equals("unlimited")
                    ? -1
                    : Durations.parseDuration(text).toMillis();
            if (retentionMillis == 0) {
                throw new TypeConversionException("use a positive duration, or unlimited");
            }
            return retentionMillis;
        }
    }

    private enum UnsafeTopicAction {
        CORRECT,
        KEEP
    }

    /**
     * Fails only on a refusal, because a node must be able to start while Kafka is degraded. The correction continues
     * in the background, and then closes {@code log}.
     */
    void checkAccess(KafkaLogService log, Namespace namespace) {
        configureTopicCreation(log);
        CompletableFuture<Void> access = SystemTopics.createClusterTopics(log, namespace)
                .thenCompose(_ ->
                        log.checkPermissions(namespace.getCatalogPartition().topic()))
                .thenCompose(_ -> log.openWriter(namespace.prefix() + ".access-check"))
                .thenAccept(LogWriter::close)
                .thenCompose(_ -> setSideOutputRetention(log, namespace));
        CompletableFuture<Void> correction = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(
                        access.exceptionally(_ -> null).thenCompose(_ -> correctTopics(log, namespace, correction)),
                        correction.thenCompose(_ -> checkTransactionTopic(log)))
                .whenComplete((_, _) -> log.close());
        CompletableFuture<Void> timedCorrection = correction.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        awaitUnlessDegraded(
                access.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS),
                "Bullpen needs all operations on the topics and transactional IDs that begin with \"%s.\""
                        .formatted(namespace.prefix()));
        awaitUnlessDegraded(
                timedCorrection,
                "make that change to Bullpen's topics yourself, grant the permission, or accept the risk of data loss with --unsafe-topics keep");
    }

    void configureTopicCreation(KafkaLogService log) {
        if (unsafeTopicAction != UnsafeTopicAction.KEEP) {
            log.requireSafeTopics();
        }
    }

    private CompletableFuture<Void> setSideOutputRetention(KafkaLogService log, Namespace namespace) {
        return sideOutputRetentionMillis == null
                ? CompletableFuture.allOf()
                : log.configureTopics(
                        namespace::isSideOutputTopic, Map.of("retention.ms", sideOutputRetentionMillis.toString()));
    }

    /** Repeats the correction until Kafka completes or refuses it. {@code firstResult} gets the outcome for the present brokers. */
    private CompletableFuture<Void> correctTopics(
            KafkaLogService log, Namespace namespace, CompletableFuture<Void> firstResult) {
        if (unsafeTopicAction == UnsafeTopicAction.KEEP) {
            firstResult.complete(null);
            return CompletableFuture.allOf();
        }
        String prefix = namespace.prefix() + ".";
        Function<String, Map<String, String>> requiredSettings =
                topic -> SystemTopics.getRequiredSettings(namespace, topic);
        return log.correctTopics(prefix, requiredSettings)
                .thenCompose(basis -> {
                    firstResult.complete(null);
                    return log.completeCorrection(basis, prefix, requiredSettings);
                })
                .exceptionallyCompose(failure -> {
                    LOGGER.warn(
                            "The settings of Bullpen's topics may be unsafe: {}",
                            Scope.unwrapFailure(failure).getMessage());
                    if (LogException.isRefusal(failure)) {
                        firstResult.completeExceptionally(failure);
                        return CompletableFuture.failedFuture(failure);
                    }
                    return CompletableFuture.allOf()
                            .thenComposeAsync(
                                    _ -> correctTopics(log, namespace, firstResult),
                                    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS));
                });
    }

    /** Fails without effect if the principal may not describe that topic. */
    private static CompletableFuture<Void> checkTransactionTopic(KafkaLogService log) {
        return log.describeTopic(TRANSACTION_TOPIC)
                .thenAccept(description -> description
                        .map(TopicDescription::missingSafeguards)
                        .filter(missing -> !missing.isEmpty())
                        .ifPresent(missing -> LOGGER.warn(
                                "Kafka can lose commits, because its topic {} lacks {}", TRANSACTION_TOPIC, missing)));
    }

    private static void awaitUnlessDegraded(CompletableFuture<Void> check, String advice) {
        try {
            check.join();
        } catch (CompletionException failure) {
            if (LogException.isRefusal(failure)) {
                throw new CommandException(
                        "%s (%s)".formatted(Scope.unwrapFailure(failure).getMessage(), advice), failure);
            }
            LOGGER.warn("Starting before the check of Kafka has completed: {}", failure.getMessage());
        }
    }
}
