package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.OverCall;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The accumulators of one call, by key ID. */
final class AccumulatorTable {
    private final ArgumentValues values;
    private final Supplier<FrameAccumulator> factory;
    private final Vector retainedValue;
    private @Nullable FrameAccumulator[] accumulators = {};
    private long accumulatorBytes;

    AccumulatorTable(OverCall call, ArgumentValues values) {
        this.values = values;
        factory = FrameAccumulator.createFactory(call, values);
        retainedValue = values.createVector(values.type);
    }

    /** Moves the key's frame over the rows of {@code run}. {@code starts} is null for an unbounded frame. */
    void computeRun(int run, int @Nullable [] starts, int[] ends, Vector target) {
        int runStart = values.runs.runStarts[run];
        int runEnd = values.runs.runStarts[run + 1];
        FrameAccumulator accumulator = getOrCreateAccumulator(values.runs.runKeyIds[run]);
        accumulatorBytes -= accumulator.getRetainedBytes();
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
        accumulatorBytes += accumulator.getRetainedBytes();
    }

    /** Adds the current block to unbounded frames, without computing results. */
    void accumulateBlock() {
        KeyRuns runs = values.runs;
        for (int run = 0; run < runs.runCount; run++) {
            FrameAccumulator accumulator = getOrCreateAccumulator(runs.runKeyIds[run]);
            accumulatorBytes -= accumulator.getRetainedBytes();
            for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                addPosition(accumulator, run, row, 1);
            }
            accumulatorBytes += accumulator.getRetainedBytes();
        }
    }

    void removeKey(int keyId) {
        FrameAccumulator accumulator = keyId < accumulators.length ? accumulators[keyId] : null;
        if (accumulator != null) {
            accumulatorBytes -= accumulator.getRetainedBytes();
            accumulators[keyId] = null;
        }
    }

    void writeState(ByteWriter target, KeyChanges changes) {
        for (int keyId : changes.keyIds()) {
            ((FrameAccumulator.Persistent) getOrCreateAccumulator(keyId)).writeState(target, changes.complete());
        }
    }

    void readState(
            ByteReader source, KeyChanges changes, BiConsumer<FrameAccumulator.Persistent, ByteReader> stateReader) {
        for (int i = 0; i < changes.size(); i++) {
            FrameAccumulator accumulator =
                    changes.isSelected(i) ? getOrCreateAccumulator(changes.keyIds()[i]) : factory.get();
            long previousBytes = accumulator.getRetainedBytes();
            stateReader.accept((FrameAccumulator.Persistent) accumulator, source);
            accumulatorBytes += changes.isSelected(i) ? accumulator.getRetainedBytes() - previousBytes : 0;
        }
    }

    long getRetainedBytes() {
        return accumulatorBytes + (long) accumulators.length * Integer.BYTES;
    }

    private void addPosition(FrameAccumulator accumulator, int run, int position, int sign) {
        Vector source = values.getBlock();
        int row = position;
        if (position < values.runs.runStarts[run]) {
            source = retainedValue;
            row = 0;
            values.loadValue(run, position, source, row);
        }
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
            accumulatorBytes += accumulator.getRetainedBytes();
        }
        return accumulator;
    }
}
