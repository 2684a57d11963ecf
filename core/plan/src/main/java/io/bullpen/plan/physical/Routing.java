package io.bullpen.plan.physical;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.SourcePartitioning;
import java.util.List;

/** A function from a row to a key group, and so to a task. */
public sealed interface Routing {
    /** Returns true for a hash routing that uses only some of the key groups. */
    default boolean isNarrow() {
        return this instanceof ByHash hash && hash.keyGroupCount() < KeyGroups.COUNT;
    }

    /** Returns the expressions on which the key group depends. */
    List<Expression> keys();

    /** Returns the same function of {@code newKeys}, which have the types of {@link #keys}. */
    default Routing withKeys(List<Expression> newKeys) {
        return switch (this) {
            case ByHash hash -> new ByHash(newKeys, hash.keyGroupCount(), hash.keyGroupOffset());
            case BySourcePartition source -> new BySourcePartition(newKeys.getFirst(), source.partitioning());
            case ToSingle single -> single;
        };
    }

    /** Returns the most tasks that can receive rows. */
    int getMaxParallelism();

    /**
     * Routes by the hash of {@code keys} to {@code keyGroupCount} evenly spaced key groups, a power of two.
     *
     * @param keyGroupOffset is added to each key group, modulo their number
     */
    record ByHash(List<Expression> keys, int keyGroupCount, int keyGroupOffset) implements Routing {
        public ByHash(List<Expression> keys) {
            this(keys, KeyGroups.COUNT, 0);
        }

        public int toKeyGroup(long hash) {
            int spacingMask = -KeyGroups.COUNT >> Integer.numberOfTrailingZeros(keyGroupCount);
            return ((KeyGroups.fromHash(hash) & spacingMask) + keyGroupOffset) & (KeyGroups.COUNT - 1);
        }

        @Override
        public int getMaxParallelism() {
            return keyGroupCount;
        }
    }

    /** Routes to the reader of the source partition that holds {@code key}, or of the first one if that is NULL. */
    record BySourcePartition(Expression key, SourcePartitioning partitioning) implements Routing {
        public int toKeyGroup(Vector keyValues, int row) {
            return KeyGroups.getFirst(
                    Math.max(0, partitioning.computePartition(keyValues, row)), partitioning.partitionCount());
        }

        @Override
        public List<Expression> keys() {
            return List.of(key);
        }

        @Override
        public int getMaxParallelism() {
            // The count is 0 until the table is bound to its topic.
            return partitioning.partitionCount() == 0 ? KeyGroups.COUNT : partitioning.partitionCount();
        }
    }

    /** Routes every row to {@code keyGroup}. */
    record ToSingle(int keyGroup) implements Routing {
        @Override
        public List<Expression> keys() {
            return List.of();
        }

        @Override
        public int getMaxParallelism() {
            return 1;
        }
    }
}
