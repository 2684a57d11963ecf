package io.bullpen.runtime.keyed;

import io.bullpen.data.SaturatingMath;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.GroupExpiry;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Frees the state of keys after their deadlines, in work that is proportional to the new keys. When it does so affects no result. It keeps a
 * lower bound of the deadlines in each <em>block</em> of adjacent key IDs, and reads only the blocks that may be due.
 */
final class KeyDeadlines {
    private static final int BLOCK_SHIFT = 6;
    private static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

    /** A step tests at most this many bounds. */
    private static final int MAX_TESTED_BLOCKS = 1 << 15;

    /** A step may read this many blocks, and another for each {@link #KEYS_PER_READ_BLOCK} new keys. */
    private static final int MIN_READ_BLOCKS = 16;

    private static final int KEYS_PER_READ_BLOCK = 16;

    private final OperatorState state;
    private final RecordTable records;
    private final DeadlineReader reader;
    private final IntPredicate remover;
    private final int[] keyIds = new int[BLOCK_SIZE];
    private final long[] deadlines = new long[BLOCK_SIZE];

    /** The bounds of further blocks are unknown. */
    private final LongArrayList earliestDeadlines = new LongArrayList();

    private int nextBlock;
    private long newKeyCount;

    /** Finds the times after which keys have no further result. */
    @FunctionalInterface
    interface DeadlineReader {
        void readDeadlines(int[] keyIds, int count, long[] deadlines);
    }

    /** The keys are those that have {@code records}. {@code remover} frees the state of one, or returns false if it is still needed. */
    KeyDeadlines(OperatorState state, RecordTable records, DeadlineReader reader, IntPredicate remover) {
        this.state = state;
        this.records = records;
        this.reader = reader;
        this.remover = remover;
    }

    /** Returns the deadlines of groups, or null if they have none. */
    static @Nullable KeyDeadlines ofGroups(
            OperatorState state, RecordTable records, @Nullable GroupExpiry expiry, IntPredicate remover) {
        if (expiry == null) {
            return null;
        }
        var times = new Vector(state.getKeys().getTypes().get(expiry.keyIndex()));
        DeadlineReader reader = (keyIds, count, deadlines) -> {
            state.getKeys().gatherColumn(expiry.keyIndex(), keyIds, count, times);
            for (int index = 0; index < count; index++) {
                deadlines[index] = times.getMark(index) == Vector.PRESENT
                        ? SaturatingMath.addSaturated(times.getWords()[index], expiry.delayNanos())
                        : Long.MAX_VALUE;
            }
        };
        return new KeyDeadlines(state, records, reader, remover);
    }

    /** Notes a new key, whose deadline is not before {@code minDeadlineNanos}. */
    void addKey(int keyId, long minDeadlineNanos) {
        newKeyCount++;
        int block = keyId >> BLOCK_SHIFT;
        if (block < earliestDeadlines.size()) {
            earliestDeadlines.set(block, Math.min(earliestDeadlines.getLong(block), minDeadlineNanos));
        }
    }

    /** Frees some of the keys whose deadlines are before {@code timeNanos}. */
    void removeExpiredKeys(long timeNanos) {
        int blockCount = Math.ceilDiv(state.getKeys().size(), BLOCK_SIZE);
        while (earliestDeadlines.size() < blockCount) {
            earliestDeadlines.add(Long.MIN_VALUE);
        }
        long readLimit = MIN_READ_BLOCKS + newKeyCount / KEYS_PER_READ_BLOCK;
        for (int remaining = Math.min(blockCount, MAX_TESTED_BLOCKS);
                remaining > 0 && readLimit > 0;
                remaining--, nextBlock++) {
            nextBlock = nextBlock < blockCount ? nextBlock : 0;
            if (earliestDeadlines.getLong(nextBlock) < timeNanos) {
                earliestDeadlines.set(nextBlock, removeExpiredKeys(nextBlock, timeNanos));
                state.releaseAddresses();
                readLimit--;
            }
        }
        newKeyCount = 0;
    }

    long getRetainedBytes() {
        return (long) earliestDeadlines.elements().length * Long.BYTES;
    }

    /** Returns the earliest deadline that remains in {@code block}. */
    private long removeExpiredKeys(int block, long timeNanos) {
        int count = 0;
        for (int keyId = block << BLOCK_SHIFT; keyId < (block + 1) << BLOCK_SHIFT; keyId++) {
            if (records.getRecordBytes(keyId) > 0) {
                keyIds[count++] = keyId;
            }
        }
        reader.readDeadlines(keyIds, count, deadlines);
        long earliestNanos = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            if (deadlines[index] >= timeNanos || !remover.test(keyIds[index])) {
                earliestNanos = Math.min(earliestNanos, deadlines[index]);
            }
        }
        return earliestNanos;
    }
}
