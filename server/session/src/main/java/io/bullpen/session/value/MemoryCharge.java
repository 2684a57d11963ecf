package io.bullpen.session.value;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The bytes that one part of a statement retains. */
public final class MemoryCharge {
    private static final int ROW_BYTES = 96;
    private static final int REFERENCE_BYTES = 6;

    private final int maxMebibytes;
    private final String subject;
    private final LongConsumer reservation;
    private long byteCount;

    /**
     * @param subject what is retained, as a plural noun for the error message
     * @param reservation receives each change, and throws if the coordinator has no room for it
     */
    public MemoryCharge(int maxMebibytes, String subject, LongConsumer reservation) {
        this.maxMebibytes = maxMebibytes;
        this.subject = subject;
        this.reservation = reservation;
    }

    /** Estimates the heap that the boxed {@code row} and its entry in a collection take. */
    public static long estimateBytes(List<@Nullable Object> row) {
        long byteCount = ROW_BYTES;
        for (Object value : row) {
            byteCount += REFERENCE_BYTES
                    + switch (value) {
                        case null -> 0;
                        case String text -> 48 + 2L * text.length();
                        case BigDecimal _ -> 112;
                        default -> 24;
                    };
        }
        return byteCount;
    }

    /** Adds {@code change}, which may be negative, and throws if the total exceeds {@code maxMebibytes}. */
    public void addBytes(long change) {
        setBytes(byteCount + change);
    }

    public void setBytes(long newByteCount) {
        if (newByteCount > (long) maxMebibytes << 20) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%s need more than %d MiB; add a filter, or select fewer rows or columns"
                            .formatted(subject, maxMebibytes));
        }
        reservation.accept(newByteCount - byteCount);
        byteCount = newByteCount;
    }
}
