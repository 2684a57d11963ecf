package io.bullpen.runtime.over.function;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.accumulator.FrameAccumulator;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RunCursor;
import io.bullpen.runtime.over.key.KeyChanges;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes a call with a {@link FrameAccumulator} per key. Those of an unbounded frame are part of each checkpoint. */
public final class AccumulatorTable extends FrameFunction {
    private final boolean unbounded;
    private final Supplier<FrameAccumulator> factory;
    private final Supplier<Vector> resultBuffer;
    private @Nullable FrameAccumulator[] accumulators = {};
    private long accumulatorBytes;

    AccumulatorTable(OverCall call, ArgumentValues argument) {
        unbounded = call.frame().preceding() == Frame.UNBOUNDED;
        factory = FrameAccumulator.createFactory(call, argument);
        resultBuffer = argument.bindVector(call.aggregate().type());
    }

    public void writeState(ByteWriter target, KeyChanges changes) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int keyId : changes.keyIds()) {
            ((FrameAccumulator.Persistent) getOrCreateAccumulator(keyId)).writeState(target, changes.complete());
        }
        accumulatorBytes += measureKeys(changes.keyIds(), changes.size());
    }

    public void readState(
            ByteReader source, KeyChanges changes, BiConsumer<FrameAccumulator.Persistent, ByteReader> stateReader) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int i = 0; i < changes.size(); i++) {
            FrameAccumulator accumulator =
                    changes.isSelected(i) ? getOrCreateAccumulator(changes.keyIds()[i]) : factory.get();
            stateReader.accept((FrameAccumulator.Persistent) accumulator, source);
        }
        accumulatorBytes += measureKeys(changes.keyIds(), changes.size());
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        Vector results = resultBuffer.get();
        results.reset(frames.getRuns().getRowCount());
        moveFrames(frames, results);
        return () -> results;
    }

    @Override
    void skipResults(Frames frames) {
        moveFrames(frames, null);
    }

    @Override
    void removeKey(int keyId) {
        FrameAccumulator accumulator = findAccumulator(keyId);
        if (accumulator != null) {
            super.removeKey(keyId);
            accumulatorBytes -= accumulator.getRetainedBytes();
            accumulators[keyId] = null;
        }
    }

    @Override
    long getRetainedBytes() {
        return accumulatorBytes + (long) accumulators.length * Integer.BYTES;
    }

    private void moveFrames(Frames frames, @Nullable Vector results) {
        KeyRuns runs = frames.getRuns();
        accumulatorBytes -= measureKeys(runs.getKeyIds(), runs.getCount());
        if (unbounded) {
            extendFrames(runs, frames.createCursor(), results);
        } else {
            slideFrames(frames, results);
        }
        accumulatorBytes += measureKeys(runs.getKeyIds(), runs.getCount());
    }

    private void extendFrames(KeyRuns runs, RunCursor cursor, @Nullable Vector results) {
        for (int run = 0; run < runs.getCount(); run++) {
            FrameAccumulator accumulator = getOrCreateAccumulator(runs.getKeyId(run));
            cursor.seekRun(run);
            for (int row = runs.getStart(run); row < runs.getEnd(run); row++) {
                accumulator.addPosition(cursor, row, 1);
                if (results != null) {
                    accumulator.writeResult(results, row);
                }
            }
        }
    }

    private void slideFrames(Frames frames, @Nullable Vector results) {
        KeyRuns runs = frames.getRuns();
        int[] sizes = frames.computeSizes();
        frames.prefetchOldestValues(runs::getLength);
        RunCursor cursor = frames.createCursor();
        for (int run = 0; run < runs.getCount(); run++) {
            int firstRow = runs.getStart(run);
            boolean tracked = tracksKey(runs.getKeyId(run));
            int start = tracked ? firstRow - frames.getPreviousSizes()[run] : firstRow + 1 - sizes[firstRow];
            int end = tracked ? firstRow : start;
            FrameAccumulator accumulator = getOrCreateAccumulator(runs.getKeyId(run));
            cursor.seekRun(run);
            for (int row = firstRow; row < runs.getEnd(run); row++) {
                for (; start <= row - sizes[row]; start++) {
                    accumulator.addPosition(cursor, start, -1);
                }
                for (; end <= row; end++) {
                    accumulator.addPosition(cursor, end, 1);
                }
                if (results != null) {
                    accumulator.writeResult(results, row);
                }
            }
        }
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
        FrameAccumulator accumulator = findAccumulator(keyId);
        if (accumulator == null) {
            accumulator = factory.get();
            accumulators = ObjectArrays.grow(accumulators, keyId + 1);
            accumulators[keyId] = accumulator;
            trackKey(keyId);
        }
        return accumulator;
    }

    private @Nullable FrameAccumulator findAccumulator(int keyId) {
        return keyId >= 0 && keyId < accumulators.length ? accumulators[keyId] : null;
    }
}
