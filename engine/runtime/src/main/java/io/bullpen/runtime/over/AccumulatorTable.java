package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.OverCall;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The accumulators of one call, by key ID. */
final class AccumulatorTable {
    private final ArgumentValues values;
    private final Supplier<FrameAccumulator> factory;

    private @Nullable FrameAccumulator[] accumulators = {};
    private long accumulatorBytes;

    AccumulatorTable(OverCall call, ArgumentValues values) {
        this.values = values;
        factory = FrameAccumulator.createFactory(call, values);
    }

    /** Moves the frames of the keys over the rows of the selected runs. {@code starts} is null for an unbounded frame. */
    void computeRuns(IntPredicate isSelected, int @Nullable [] starts, int[] ends, Vector target) {
        KeyRuns runs = values.runs;
        accumulatorBytes -= measureRuns();
        for (int run = 0; starts != null && run < runs.runCount; run++) {
            if (isSelected.test(run)) {
                getOrCreateAccumulator(runs.runKeyIds[run]).requestPositions(values, run, starts);
            }
        }
        values.loadRequested();
        for (int run = 0; run < runs.runCount; run++) {
            if (isSelected.test(run)) {
                getOrCreateAccumulator(runs.runKeyIds[run]).computeRun(values, run, starts, ends, target);
            }
        }
        accumulatorBytes += measureRuns();
    }

    /** Adds the current block to unbounded frames, without computing results. */
    void accumulateBlock() {
        KeyRuns runs = values.runs;
        accumulatorBytes -= measureRuns();
        for (int run = 0; run < runs.runCount; run++) {
            var accumulator = (FrameAccumulator.Persistent) getOrCreateAccumulator(runs.runKeyIds[run]);
            for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                accumulator.addPosition(values, run, row, 1);
            }
        }
        accumulatorBytes += measureRuns();
    }

    void removeKey(int keyId) {
        FrameAccumulator accumulator = findAccumulator(keyId);
        if (accumulator != null) {
            accumulatorBytes -= accumulator.getRetainedBytes();
            accumulators[keyId] = null;
        }
    }

    void writeState(ByteWriter target, KeyChanges changes) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int keyId : changes.keyIds()) {
            ((FrameAccumulator.Persistent) getOrCreateAccumulator(keyId)).writeState(target, changes.complete());
        }
        accumulatorBytes += measureKeys(changes.keyIds(), changes.size());
    }

    void readState(
            ByteReader source, KeyChanges changes, BiConsumer<FrameAccumulator.Persistent, ByteReader> stateReader) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int i = 0; i < changes.size(); i++) {
            FrameAccumulator accumulator =
                    changes.isSelected(i) ? getOrCreateAccumulator(changes.keyIds()[i]) : factory.get();
            stateReader.accept((FrameAccumulator.Persistent) accumulator, source);
        }
        accumulatorBytes += measureKeys(changes.keyIds(), changes.size());
    }

    long getRetainedBytes() {
        return accumulatorBytes + (long) accumulators.length * Integer.BYTES;
    }

    private long measureRuns() {
        return measureKeys(values.runs.runKeyIds, values.runs.runCount);
    }

    /**
     * Returns the size of the accumulators of the first {@code count} of {@code keyIds}. This short loop reaches all their
     * objects, so it also serves as a prefetch in which the cache misses of many keys overlap.
     */
    private long measureKeys(int[] keyIds, int count) {
        long byteCount = 0;
        for (int i = 0; i < count; i++) {
            FrameAccumulator accumulator = findAccumulator(keyIds[i]);
            byteCount += accumulator == null ? 0 : accumulator.getRetainedBytes();
        }
        return byteCount;
    }

    private FrameAccumulator getOrCreateAccumulator(int keyId) {
        if (keyId >= accumulators.length) {
            accumulators = Arrays.copyOf(accumulators, Math.max(keyId + 1, accumulators.length * 2));
        }
        FrameAccumulator accumulator = accumulators[keyId];
        if (accumulator == null) {
            accumulator = factory.get();
            accumulators[keyId] = accumulator;
        }
        return accumulator;
    }

    private @Nullable FrameAccumulator findAccumulator(int keyId) {
        return keyId >= 0 && keyId < accumulators.length ? accumulators[keyId] : null;
    }
}
