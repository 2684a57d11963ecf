package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.history.KeyedStructure;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits a few keys after each step, in turn, and frees what they no longer need: those without rows cannot do so themselves. A
 * key that returns must be created again, so the visits are slow until the state has grown by a quarter.
 */
final class KeySweeper {
    /** All keys are visited within this many steps, while the state is in memory. */
    private static final int SLOW_CYCLE_STEPS = 1024;

    /** Replaces {@link #SLOW_CYCLE_STEPS} while pages are on disk, because a visit then costs a read. */
    private static final int PAGING_CYCLE_STEPS = 16 * SLOW_CYCLE_STEPS;

    private static final int FAST_CYCLE_STEPS = 16;

    /** A fast cycle also visits this many keys for each record that a step adds, so that it overtakes any growth. */
    private static final int VISITS_PER_NEW_RECORD = 8;

    /** A few frequent keys fragment a log quickly, but a cycle visits all keys. So the next one waits a step per this many keys. */
    private static final int KEYS_PER_SLOW_STEP = 4096;

    private static final int MIN_VISIT_COUNT = 16;
    private static final int KEYS_PER_BATCH = 256;

    /** A smaller state is not worth a fast cycle. */
    private static final long MIN_SWEPT_BYTES = 1 << 17;

    private static final long MIN_COLLECTED_STRING_BYTES = 1 << 20;

    private final OperatorState state;
    private final List<KeyedStructure> structures;
    private final @Nullable KeyTable strings;
    private final long timeoutNanos;

    /** The end of the step of each key's last row, or null if keys do not time out. */
    private final @Nullable RecordTable lastTimes;

    private final int[] batchKeyIds = new int[KEYS_PER_BATCH];
    private long[] addresses = new long[KEYS_PER_BATCH];
    private long stepEndNanos = Long.MAX_VALUE;
    private long stringLimitBytes = MIN_COLLECTED_STRING_BYTES;
    private int recordCount;

    /** The first key of the next visit. */
    private int nextKeyId;

    /** The size of the state after the last fast cycle. */
    private long sweptBytes;

    private int remainingFastVisits;

    /** The steps since the last fast cycle. */
    private long slowStepCount;

    /** A key without a row for longer than {@code timeoutNanos} never has another. */
    KeySweeper(OperatorState state, List<KeyedStructure> structures, @Nullable KeyTable strings, long timeoutNanos) {
        this.state = state;
        this.structures = structures;
        this.strings = strings;
        this.timeoutNanos = timeoutNanos;
        lastTimes = timeoutNanos == Long.MAX_VALUE ? null : state.openTable("times");
        recordCount = countRecords();
    }

    void writeTo(ByteWriter target) {
        target.writeVarint(nextKeyId);
        target.writeVarint(sweptBytes);
        target.writeVarint(remainingFastVisits);
    }

    void readFrom(ByteReader source) {
        nextKeyId = source.readVarintAsInt();
        sweptBytes = source.readVarint();
        remainingFastVisits = source.readVarintAsInt();
    }

    void beginStep(long endNanos) {
        stepEndNanos = endNanos;
        structures.forEach(structure -> structure.beginStep(endNanos));
    }

    /** Before the first step, the timeouts start when the keys are visited. */
    void restartTimeouts(int[] keyIds, int count) {
        if (lastTimes != null) {
            addresses = LongArrays.grow(addresses, count, 0);
            lastTimes.writeRecords(keyIds, count, Long.BYTES, addresses);
            for (int index = 0; index < count; index++) {
                Memory.putLong(addresses[index], stepEndNanos);
            }
        }
    }

    void finishStep() {
        List<KeyedStructure> swept =
                structures.stream().filter(KeyedStructure::needsSweep).toList();
        if (!swept.isEmpty() || lastTimes != null) {
            sweepKeys(swept);
        }
        if (strings != null && strings.getRetainedBytes() > stringLimitBytes) {
            collectStrings(strings);
        }
    }

    private void sweepKeys(List<KeyedStructure> swept) {
        int keyLimit = state.getKeys().size();
        long byteCount = countLiveBytes();
        sweptBytes = Math.min(sweptBytes, byteCount);
        if (remainingFastVisits == 0
                && (byteCount > MIN_SWEPT_BYTES + sweptBytes * 5 / 4
                        || (slowStepCount >= keyLimit / KEYS_PER_SLOW_STEP
                                && swept.stream().anyMatch(KeyedStructure::isFragmented)))) {
            remainingFastVisits = keyLimit;
        }
        slowStepCount = remainingFastVisits == 0 ? slowStepCount + 1 : 0;
        long visitCount = remainingFastVisits == 0
                ? keyLimit / (state.getStore().getFile().getUsedBytes() > 0 ? PAGING_CYCLE_STEPS : SLOW_CYCLE_STEPS)
                : keyLimit / FAST_CYCLE_STEPS
                        + (long) VISITS_PER_NEW_RECORD * Math.max(0, countRecords() - recordCount);
        int count = (int) Math.min(keyLimit, MIN_VISIT_COUNT + visitCount);
        for (int remaining = count; remaining > 0; remaining -= KEYS_PER_BATCH) {
            visitKeys(Math.min(remaining, KEYS_PER_BATCH), keyLimit, swept);
        }
        if (remainingFastVisits > 0 && count >= remainingFastVisits) {
            sweptBytes = countLiveBytes();
        }
        remainingFastVisits = Math.max(0, remainingFastVisits - count);
        recordCount = countRecords();
    }

    private void visitKeys(int count, int keyLimit, List<KeyedStructure> swept) {
        for (int index = 0; index < count; index++) {
            nextKeyId = nextKeyId < keyLimit ? nextKeyId : 0;
            batchKeyIds[index] = nextKeyId++;
        }
        if (lastTimes != null) {
            removeTimedOutKeys(lastTimes, count);
        }
        for (KeyedStructure structure : swept) {
            structure.getRecords().readRecords(batchKeyIds, count, addresses);
            Memory.prefetch(addresses, count, 0);
            for (int index = 0; index < count; index++) {
                if (addresses[index] != Memory.ZEROS) {
                    structure.sweepKey(batchKeyIds[index], addresses[index]);
                }
            }
        }
        state.releaseAddresses();
    }

    private void removeTimedOutKeys(RecordTable times, int count) {
        times.readRecords(batchKeyIds, count, addresses);
        for (int index = 0; index < count; index++) {
            int keyId = batchKeyIds[index];
            long lastNanos = addresses[index] == Memory.ZEROS ? stepEndNanos : Memory.getLong(addresses[index]);
            if (lastNanos > stepEndNanos) {
                Memory.putLong(times.writeRecord(keyId, 0), stepEndNanos);
            } else if (Long.compareUnsigned(stepEndNanos - lastNanos, timeoutNanos) > 0) {
                times.removeRecord(keyId);
                structures.forEach(structure -> structure.removeKey(keyId));
            }
        }
    }

    /** Omits the journals, whose size does not follow the keys. */
    private long countLiveBytes() {
        return structures.stream().mapToLong(KeyedStructure::getLiveBytes).sum();
    }

    private int countRecords() {
        return structures.stream()
                .mapToInt(structure -> structure.getRecords().getRecordCount())
                .reduce(0, Math::max);
    }

    /** The next limit amortizes the search, and leaves room for the strings of cached states, which it discards. */
    private void collectStrings(KeyTable table) {
        long cacheBytes =
                structures.stream().mapToLong(KeyedStructure::getCacheBytes).sum();
        BitSet stringIds = new BitSet();
        structures.forEach(structure -> structure.markStrings(stringIds));
        table.retainIds(stringIds);
        stringLimitBytes = MIN_COLLECTED_STRING_BYTES + 2 * (table.getRetainedBytes() + cacheBytes) + countLiveBytes();
    }
}
