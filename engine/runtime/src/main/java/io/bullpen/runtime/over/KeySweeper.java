package io.bullpen.runtime.over;

import io.bullpen.runtime.over.history.KeySlots;
import io.bullpen.runtime.over.history.KeyedStructure;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits a few keys after each step, in turn, and frees what they no longer need: those without rows cannot do so themselves. */
final class KeySweeper {
    /** All keys are visited within this many steps. */
    private static final int MAX_CYCLE_STEPS = 256;

    /** This many keys are visited for each record that a step adds, so that expired keys are a bounded share of all. */
    private static final int VISITS_PER_NEW_RECORD = 4;

    private static final int MIN_VISIT_COUNT = 16;
    private static final int VISITS_PER_RELEASE = 1 << 10;
    private static final long MIN_COLLECTED_STRING_BYTES = 1 << 20;

    /** A slot holds its time XOR this. So a copied key has no time, and its timeout starts when it is visited. */
    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    private final OperatorState state;
    private final List<KeyedStructure> structures;
    private final @Nullable KeyTable strings;
    private final long timeoutNanos;

    /** The end of the step of each key's last row, or null if keys do not time out. */
    private final @Nullable KeySlots lastTimes;

    private final int[] recordCounts;
    private long stepEndNanos = UNKNOWN_TIME;
    private long stringLimitBytes = MIN_COLLECTED_STRING_BYTES;
    private int nextKeyId;

    /** A key without a row for longer than {@code timeoutNanos} never has another. */
    KeySweeper(
            OperatorState state,
            List<KeyedStructure> structures,
            @Nullable KeyTable strings,
            long timeoutNanos,
            int nextKeyId) {
        this.nextKeyId = nextKeyId;
        this.state = state;
        this.structures = structures;
        this.strings = strings;
        this.timeoutNanos = timeoutNanos;
        lastTimes = timeoutNanos == Long.MAX_VALUE ? null : KeySlots.open(state, "times", /* stored= */ true);
        recordCounts = structures.stream()
                .mapToInt(structure -> structure.getRecords().getRecordCount())
                .toArray();
    }

    int getNextKeyId() {
        return nextKeyId;
    }

    void beginStep(long endNanos) {
        stepEndNanos = endNanos;
    }

    void restartTimeouts(int[] keyIds, int count) {
        for (int index = 0; lastTimes != null && index < count; index++) {
            lastTimes.setSlot(keyIds[index], stepEndNanos ^ UNKNOWN_TIME);
        }
    }

    void finishStep() {
        List<KeyedStructure> swept =
                structures.stream().filter(KeyedStructure::needsSweep).toList();
        int keyLimit = state.getKeys().size();
        int addedCount = 0;
        for (int index = 0; index < recordCounts.length; index++) {
            addedCount =
                    Math.max(addedCount, structures.get(index).getRecords().getRecordCount() - recordCounts[index]);
        }
        long visitCount = swept.isEmpty() && lastTimes == null
                ? 0
                : Math.min(
                        keyLimit,
                        MIN_VISIT_COUNT + keyLimit / MAX_CYCLE_STEPS + (long) VISITS_PER_NEW_RECORD * addedCount);
        for (int visit = 1; visit <= visitCount; visit++) {
            nextKeyId = nextKeyId < keyLimit ? nextKeyId : 0;
            visitKey(nextKeyId++, swept);
            if (visit % VISITS_PER_RELEASE == 0) {
                state.releaseAddresses();
            }
        }
        for (int index = 0; index < recordCounts.length; index++) {
            recordCounts[index] = structures.get(index).getRecords().getRecordCount();
        }
        if (strings != null && strings.getRetainedBytes() > stringLimitBytes) {
            collectStrings(strings);
        }
    }

    private void visitKey(int keyId, List<KeyedStructure> swept) {
        if (lastTimes != null) {
            long lastNanos = Math.min(lastTimes.getSlot(keyId) ^ UNKNOWN_TIME, stepEndNanos);
            boolean expired = Long.compareUnsigned(stepEndNanos - lastNanos, timeoutNanos) > 0;
            lastTimes.setSlot(keyId, expired ? 0 : lastNanos ^ UNKNOWN_TIME);
            if (expired) {
                structures.forEach(structure -> structure.removeKey(keyId));
            }
        }
        for (KeyedStructure structure : swept) {
            structure.sweepKey(keyId);
        }
    }

    /** The next limit amortizes the search, and leaves room for the strings of cached states, which it discards. */
    private void collectStrings(KeyTable table) {
        long cacheBytes =
                structures.stream().mapToLong(KeyedStructure::getCacheBytes).sum();
        BitSet stringIds = new BitSet();
        structures.forEach(structure -> structure.markStrings(stringIds));
        table.retainIds(stringIds);
        stringLimitBytes = MIN_COLLECTED_STRING_BYTES
                + 2 * (table.getRetainedBytes() + cacheBytes)
                + structures.stream().mapToLong(KeyedStructure::getLiveBytes).sum();
    }
}
