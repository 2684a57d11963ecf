package io.bullpen.runtime;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.function.LongSupplier;

/**
 * The dictionaries in which the expressions of one task keep their results. Each may grow until it is full, as long as all
 * together stay within one limit.
 */
public final class StringResults {
    private long maxBytes = Long.MAX_VALUE;
    private LongSupplier hardLimitBytes = () -> Long.MAX_VALUE;
    private long totalBytes;
    private int dictionaryCount;

    /** Forgets the vectors of the previous graph, and sets the limit for those of the next. */
    public void beginGraph(long newMaxBytes) {
        maxBytes = newMaxBytes;
        totalBytes = 0;
        dictionaryCount = 0;
    }

    /** Sets the size at which an evaluation throws. A dictionary is replaced only between batches, and one batch can have gigabytes. */
    public void setHardLimit(LongSupplier byteCount) {
        hardLimitBytes = byteCount;
    }

    public long getRetainedBytes() {
        return totalBytes;
    }

    /** Adds a vector of any type that owns its dictionary. */
    public Member addVector(Vector vector) {
        dictionaryCount += vector.getType().kind() == TypeKind.VARCHAR ? 1 : 0;
        return new Member(vector);
    }

    /** The result vector of one expression. */
    public final class Member {
        private final Vector vector;
        private long countedBytes;

        private Member(Vector vector) {
            this.vector = vector;
        }

        /** Resets the vector, and replaces its dictionary if that is full. */
        public void resetVector(int capacity) {
            vector.reset(capacity);
            if (hasFullDictionary()) {
                vector.setDictionary(new StringDictionary());
                totalBytes -= countedBytes;
                countedBytes = 0;
            }
            if (vector.getType().kind() == TypeKind.VARCHAR && hardLimitBytes.getAsLong() != Long.MAX_VALUE) {
                vector.getDictionary().setGrowthListener(this::checkHardLimit);
            }
        }

        /** The next growth doubles an array, so half of the limit is the last safe size. */
        private void checkHardLimit() {
            long limitBytes = hardLimitBytes.getAsLong() / 2;
            if (hasFullDictionary() && totalBytes > limitBytes) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the strings that are computed for one batch of rows need more than %d MiB; compute shorter strings"
                                .formatted(limitBytes >> 20));
            }
        }

        public boolean hasFullDictionary() {
            if (vector.getType().kind() != TypeKind.VARCHAR) {
                return false;
            }
            StringDictionary dictionary = vector.getDictionary();
            totalBytes += dictionary.getRetainedBytes() - countedBytes;
            countedBytes = dictionary.getRetainedBytes();
            long limitBytes = Math.min(maxBytes, hardLimitBytes.getAsLong() / 8);
            return dictionary.isFull() || (totalBytes > limitBytes && countedBytes > limitBytes / dictionaryCount);
        }
    }
}
