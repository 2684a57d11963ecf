package io.bullpen.environment.log;

import io.bullpen.environment.Scope;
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
