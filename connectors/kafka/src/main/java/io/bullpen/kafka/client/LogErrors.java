package io.bullpen.kafka.client;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;

/** Translates the exceptions of kafka-clients. */
public final class LogErrors {
    private LogErrors() {}

    /** {@code action} completes the sentence "cannot ...". */
    public static LogException translateFailure(String action, Throwable failure) {
        if (failure instanceof LogException translated) {
            return translated;
        }
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return translateFailure(action, failure.getCause());
        }
        return new LogException(
                findReason(failure),
                failure instanceof MissingPartitionException missing ? missing.getTopic() : null,
                "cannot %s: %s".formatted(action, failure.getMessage()),
                failure);
    }

    /** Throws the result of {@link #createTopicError} unless {@code errorCode} means success. */
    public static void checkTopicError(short errorCode, String topic) {
        Errors error = Errors.forCode(errorCode);
        if (error != Errors.NONE) {
            throw createTopicError(error, topic, "topic \"%s\": %s".formatted(topic, error.message()));
        }
    }

    /**
     * Throws if a fetch or an offset lookup of {@code topic} has failed with {@code errorCode}. As for Kafka's consumer, an unknown
     * server error can be retried, because it also reports a full queue of reads from tiered storage.
     */
    public static void checkReadError(short errorCode, String topic, Supplier<String> subject) {
        Errors error = Errors.forCode(errorCode);
        if (error != Errors.NONE) {
            String message = subject.get() + ": " + error.message();
            throw createTopicError(
                    error == Errors.UNKNOWN_SERVER_ERROR ? Errors.KAFKA_STORAGE_ERROR : error, topic, message);
        }
    }

    /** Returns the exception for an {@code error} that a broker reported for {@code topic} or one of its partitions. */
    public static RuntimeException createTopicError(Errors error, String topic, String message) {
        return switch (error) {
            case TOPIC_AUTHORIZATION_FAILED,
                    MESSAGE_TOO_LARGE,
                    RECORD_LIST_TOO_LARGE,
                    INVALID_RECORD,
                    INVALID_TIMESTAMP -> new LogException(Reason.REFUSED, topic, message, error.exception(message));
            default -> error.exception(message);
        };
    }

    private static Reason findReason(Throwable failure) {
        return switch (failure) {
            case ProducerFencedException _, InvalidProducerEpochException _, InvalidPidMappingException _ ->
                Reason.FENCED;
            case OffsetOutOfRangeException _, MissingPartitionException _ -> Reason.DATA_MISSING;
            // The first is also the superclass of authentication, authorization and version errors.
            case InvalidConfigurationException _,
                    ConfigException _,
                    InvalidPartitionsException _,
                    InvalidRequestException _,
                    PolicyViolationException _,
                    RecordTooLargeException _ -> Reason.REFUSED;
            default -> Reason.UNAVAILABLE;
        };
    }
}
