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
                requestPositions(run, starts);
            }
        }
        values.loadRequested();
        for (int run = 0; run < runs.runCount; run++) {
            if (isSelected.test(run)) {
                computeRun(run, starts, ends, target);
            }
        }
        accumulatorBytes += measureRuns();
    }

    /** Adds the current block to unbounded frames, without computing results. */
    void accumulateBlock() {
        KeyRuns runs = values.runs;
        accumulatorBytes -= measureRuns();
        for (int run = 0; run < runs.runCount; run++) {
            FrameAccumulator accumulator = getOrCreateAccumulator(runs.runKeyIds[run]);
            for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                addPosition(accumulator, run, row, 1);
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

    /** Requests the retained values that leave the frame during {@code run}, or all of them for a new accumulator. */
    private void requestPositions(int run, int[] starts) {
        int runStart = values.runs.runStarts[run];
        int frameRowCount = getOrCreateAccumulator(values.runs.runKeyIds[run]).frameRowCount;
        if (frameRowCount == 0) {
            values.requestPositions(run, starts[runStart], runStart);
        } else {
            values.requestPositions(run, runStart - frameRowCount, starts[values.runs.runStarts[run + 1] - 1]);
        }
    }

    private void computeRun(int run, int @Nullable [] starts, int[] ends, Vector target) {
        int runStart = values.runs.runStarts[run];
        int runEnd = values.runs.runStarts[run + 1];
        FrameAccumulator accumulator = getOrCreateAccumulator(values.runs.runKeyIds[run]);
        int end = starts != null && accumulator.frameRowCount == 0 ? starts[runStart] : runStart;
        int start = end - accumulator.frameRowCount;
        for (int row = runStart; row < runEnd; row++) {
            for (; starts != null && start < starts[row]; start++) {
                addPosition(accumulator, run, start, -1);
            }
            for (; end < ends[row]; end++) {
                addPosition(accumulator, run, end, 1);
            }
            accumulator.writeResult(target, row);
        }
        accumulator.frameRowCount = starts != null ? end - start : 0;
    }

    private void addPosition(FrameAccumulator accumulator, int run, int position, int sign) {
        Vector source = values.getVector(run, position);
        int row = values.getRow(run, position);
        if (source.getMark(row) == Vector.PRESENT) {
            accumulator.addValue(source, row, sign);
        } else if (sign > 0) {
            accumulator.addNull();
        }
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
