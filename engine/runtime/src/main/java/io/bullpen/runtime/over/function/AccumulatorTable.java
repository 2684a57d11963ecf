package io.bullpen.runtime.over.function;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.key.KeyChanges;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes a call with an {@link AggregateState} per key.  */
final class AccumulatorTable extends FrameFunction implements CumulativeState {
    private final boolean unbounded;
    private final Supplier<AggregateState> factory;
    private final AggregateDefinition.ResultFunction<AggregateState> resultFunction;

    private final List<ArgumentValues> arguments;
    private final Supplier<Vector> resultBuffer;
    private @Nullable AggregateState[] accumulators = {};
    private long accumulatorBytes;

    AccumulatorTable(OverCall call, List<ArgumentValues> arguments) {
        this.arguments = arguments;
        unbounded = call.frame().preceding() == Frame.UNBOUNDED;
        double constant = call.getConstant();
        AggregateDefinition definition = call.aggregate().function().getDefinition();
        StateContext context = new StateContext(
                arguments.stream().map(ArgumentValues::createDomain).toList(), constant, !unbounded);
        factory = () -> definition.stateFactory().apply(context);
        resultFunction = definition.resultFactory().apply(constant);
        resultBuffer = arguments.getFirst().bindVector(call.aggregate().type());
    }

    @Override
    public void writeState(ByteWriter target, KeyChanges changes) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int keyId : changes.keyIds()) {
            if (changes.complete()) {
                getOrCreateAccumulator(keyId).writeTo(target);
            } else {
                getOrCreateAccumulator(keyId).writeDelta(target);
            }
        }
        accumulatorBytes += measureKeys(changes.keyIds(), changes.size());
    }

    @Override
    public void readState(ByteReader source, KeyChanges changes) {
        for (int i = 0; i < changes.size(); i++) {
            AggregateState state = findAccumulator(changes.keyIds()[i]);
            if (state != null && !state.hasAdditiveDeltas()) {
                removeKey(changes.keyIds()[i]);
            }
        }
        appendState(source, changes);
    }

    @Override
    public void appendState(ByteReader source, KeyChanges changes) {
        accumulatorBytes -= measureKeys(changes.keyIds(), changes.size());
        for (int i = 0; i < changes.size(); i++) {
            AggregateState accumulator =
                    changes.isSelected(i) ? getOrCreateAccumulator(changes.keyIds()[i]) : factory.get();
            accumulator.addFrom(source);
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
        AggregateState accumulator = findAccumulator(keyId);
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
            extendFrames(runs, new ArgumentCursor(frames, arguments), results);
        } else {
            slideFrames(frames, results);
        }
        accumulatorBytes += measureKeys(runs.getKeyIds(), runs.getCount());
    }

    private void extendFrames(KeyRuns runs, ArgumentCursor cursor, @Nullable Vector results) {
        for (int run = 0; run < runs.getCount(); run++) {
            AggregateState accumulator = getOrCreateAccumulator(runs.getKeyId(run));
            cursor.seekRun(run);
            for (int row = runs.getStart(run); row < runs.getEnd(run); row++) {
                cursor.addRow(row, accumulator);
                if (results != null) {
                    resultFunction.writeResult(accumulator, results, row);
                }
            }
        }
    }

    private void slideFrames(Frames frames, @Nullable Vector results) {
        KeyRuns runs = frames.getRuns();
        int[] sizes = frames.computeSizes();
        if (arguments.getFirst().hasValues()) {
            frames.prefetchOldestValues();
        }
        ArgumentCursor cursor = new ArgumentCursor(frames, arguments);
        for (int run = 0; run < runs.getCount(); run++) {
            int firstRow = runs.getStart(run);
            boolean tracked = tracksKey(runs.getKeyId(run));
            int start = tracked ? firstRow - frames.getPreviousSizes()[run] : firstRow + 1 - sizes[firstRow];
            int end = tracked ? firstRow : start;
            AggregateState accumulator = getOrCreateAccumulator(runs.getKeyId(run));
            cursor.seekRun(run);
            for (int row = firstRow; row < runs.getEnd(run); row++) {
                for (; start <= row - sizes[row]; start++) {
                    cursor.removeRow(start, accumulator);
                }
                for (; end <= row; end++) {
                    cursor.addRow(end, accumulator);
                }
                if (results != null) {
                    resultFunction.writeResult(accumulator, results, row);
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
            AggregateState accumulator = findAccumulator(keyIds[i]);
            byteCount += accumulator == null ? 0 : accumulator.getRetainedBytes();
        }
        return byteCount;
    }

    private AggregateState getOrCreateAccumulator(int keyId) {
        AggregateState accumulator = findAccumulator(keyId);
        if (accumulator == null) {
            accumulator = factory.get();
            accumulators = ObjectArrays.grow(accumulators, keyId + 1);
            accumulators[keyId] = accumulator;
            trackKey(keyId);
        }
        return accumulator;
    }

    private @Nullable AggregateState findAccumulator(int keyId) {
        return keyId >= 0 && keyId < accumulators.length ? accumulators[keyId] : null;
    }
}
