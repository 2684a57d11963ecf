package io.bullpen.environment.log;

import io.bullpen.environment.Scope;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A failed operation on the log. */
public final class LogException extends RuntimeException {
    private final Reason reason;
    private final @Nullable String topic;

    public LogException(Reason reason, String message, @Nullable Throwable cause) {
        this(reason, null, message, cause);
    }

    public LogException(Reason reason, @Nullable String topic, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
        this.topic = topic;
    }

    /** Returns true if {@code failure}, which may be that of a future, has the reason {@link Reason#DATA_MISSING}. */
    public static boolean isDataMissing(Throwable failure) {
        return Scope.unwrapFailure(failure) instanceof LogException cause && cause.reason == Reason.DATA_MISSING;
    }

    /** Runs {@code action} for each item, and continues after a topic's refusal. It then throws that, with later failures suppressed. */
    public static <T> void collectRefusals(Iterable<T> items, Consumer<T> action) {
        LogException first = null;
        for (T item : items) {
            try {
                action.accept(item);
            } catch (RuntimeException e) {
                if (first != null) {
                    first.addSuppressed(e);
                } else if (e instanceof LogException refusal
                        && refusal.reason == Reason.REFUSED
                        && refusal.topic != null) {
                    first = refusal;
                } else {
                    throw e;
                }
            }
        }
        if (first != null) {
            throw first;
        }
    }

    /** Returns the first message for each topic that this failure or a suppressed one names. */
    public Map<String, String> collectMessagesByTopic() {
        Map<String, String> messages = new TreeMap<>();
        if (topic != null) {
            messages.put(topic, String.valueOf(getMessage()));
        }
        for (Throwable suppressed : getSuppressed()) {
            if (suppressed instanceof LogException other) {
                other.collectMessagesByTopic().forEach(messages::putIfAbsent);
            }
        }
        return messages;
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns the topic that is missing or that refused the operation, or null if the cause is not a single topic. */
    public @Nullable String getTopic() {
        return topic;
    }

    /** What the caller can conclude. */
    public enum Reason {
        /** The operation may succeed later. A write may have taken effect. */
        UNAVAILABLE,
        /** A newer writer has the transactional ID. */
        FENCED,
        /** The requested offset is outside the partition or follows replaced records, or the topic ID is gone. */
        DATA_MISSING,
        /** A permission, a broker feature or a valid setting is missing. */
        REFUSED
    }

    public static boolean isRefusal(Throwable failure) {
        return Scope.unwrapFailure(failure) instanceof LogException error && error.getReason() == Reason.REFUSED;
    }
}
