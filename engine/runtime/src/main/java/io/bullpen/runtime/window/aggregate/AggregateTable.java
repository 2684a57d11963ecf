package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.tile.TileColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The state of a list of aggregate calls for any number of groups. */
public final class AggregateTable {
    /** A group that always exists and never holds a row. It is a valid source of a merge, but not a target. */
    public static final int EMPTY_GROUP = 0;

    private static final Comparator<AggregateCall> CALL_ORDER = Comparator.comparing(AggregateCall::function)
            .thenComparing(call -> call.type().kind())
            .thenComparingInt(call -> call.type().scale());

    private final GroupStore store = new GroupStore();
    private final List<ResultWriter> resultWriters;
    private final List<SharedAccumulator> accumulators;
    private final boolean dependsOnOrder;
    private final Map<Scope, BatchAdder> mergers = new EnumMap<>(Scope.class);
    private final Map<Scope, GroupCodec> codecs = new EnumMap<>(Scope.class);
    private @Nullable Input ownPartials;

    /** If {@code ordered}, the caller must add each group's values and partials, and merge groups, in event order. */
    public AggregateTable(List<AggregateCall> calls, boolean ordered) {
        AccumulatorSet accumulatorSet = new AccumulatorSet(store, ordered);
        // Tables whose calls differ only in their order then share the generated loops.
        Map<AggregateCall, ResultWriter> writers = new HashMap<>();
        calls.stream().sorted(CALL_ORDER).forEach(call -> writers.put(call, accumulatorSet.addCall(call)));
        resultWriters = calls.stream().map(writers::get).toList();
        accumulators = accumulatorSet.getAccumulators();
        dependsOnOrder =
                accumulators.stream().anyMatch(shared -> shared.accumulator() instanceof OrderedFirstLastAccumulator);
        store.allocateGroup();
    }

    /** Binds the arguments of the calls. */
    public Input bindValues(InputBinder binder) {
        return bindInput(InputKind.VALUES, binder);
    }

    /** Is {@link #bindValues} for a scope whose batches may have long runs. */
    public RunInput bindRuns(BatchScope scope) {
        BatchAdder adder = new BatchAdder(store, InputKind.VALUES, accumulators);
        BoundColumns columns = new BoundColumns(adder.getColumns(), scope);
        TileColumn[][] tileColumns = accumulators.stream()
                .map(shared -> shared.accumulator().getInputs().stream()
                        .map(input -> TileColumn.shareIn(scope, input))
                        .toArray(TileColumn[]::new))
                .toArray(TileColumn[][]::new);
        return new RunInput() {
            @Override
            public void addRows(GroupedRows batch) {
                adder.addBatch(columns.readVectors(), batch);
            }

            @Override
            public void addRuns(MaskedRuns runs) {
                adder.addRuns(columns.readVectors(), tileColumns, runs);
            }
        };
    }

    public boolean hasValueSets() {
        return accumulators.stream().anyMatch(shared -> shared.accumulator() instanceof ValueSetAccumulator);
    }

    /** Returns true if the values of a group must be added in event order. */
    public boolean dependsOnOrder() {
        return dependsOnOrder;
    }

    /** Binds the partial columns of the calls. */
    public Input bindPartials(InputBinder binder) {
        return bindInput(InputKind.PARTIALS, binder);
    }

    public int allocateGroup() {
        return store.allocateGroup();
    }

    /** Returns the first of {@link #countFreeGroups} adjacent groups, some of which {@link #allocateGroups} may then take. */
    public int findFreeGroup() {
        return store.findFreeGroup();
    }

    public int countFreeGroups() {
        return store.countFreeGroups();
    }

    public void allocateGroups(int groupCount) {
        store.allocateGroups(groupCount);
    }

    public void releaseGroups(int[] groups, int groupCount) {
        accumulators.forEach(shared -> shared.accumulator().removeObjects(groups, groupCount));
        store.releaseGroups(groups, groupCount);
    }

    /** Returns a bound of all groups, which is slightly above the largest number that existed at one time. */
    public int getPeakGroupCount() {
        return store.getPeakGroupCount();
    }

    /** Returns the vectors that {@link #computePartials} fills, by column name. */
    public Map<String, Vector> getPartialVectors() {
        Map<String, Vector> vectors = new LinkedHashMap<>();
        for (SharedAccumulator shared : accumulators) {
            for (String callName : shared.callNames()) {
                List<ColumnReference> columns = shared.getPartialColumns(callName);
                for (int i = 0; i < columns.size(); i++) {
                    vectors.put(columns.get(i).name(), shared.partials()[i]);
                }
            }
        }
        return vectors;
    }

    public void computePartials(int[] groups, int rowCount) {
        accumulators.forEach(shared -> shared.computePartials(groups, rowCount));
    }

    /** Returns a format with a field for each vector of {@link #computePartialColumns}. */
    public RowFormat createPartialFormat() {
        List<RowFormat.Field> fields = new ArrayList<>();
        for (SharedAccumulator shared : accumulators) {
            for (ColumnReference column : shared.accumulator().getPartialColumns()) {
                fields.add(RowFormat.Field.of(
                        shared.callNames().stream()
                                .map(name -> name + column.name())
                                .toList(),
                        column.type()));
            }
        }
        return new RowFormat(fields);
    }

    /** Is {@link #computePartials}, and returns each vector once. */
    Vector[] computePartialColumns(int[] groups, int rowCount) {
        computePartials(groups, rowCount);
        return SharedAccumulator.listPartials(accumulators);
    }

    /** Lets {@code writer} replace the rows of the vectors of {@link #computePartialColumns}, and adds them to groups. */
    void addPartialColumns(Consumer<Vector[]> writer, GroupedRows batch) {
        writer.accept(SharedAccumulator.listPartials(accumulators));
        if (ownPartials == null) {
            ownPartials = BatchAdder.bindOwnPartials(store, accumulators);
        }
        ownPartials.addRows(batch);
    }

    /** Replaces the rows of {@code target} with the final values of one call. */
    public void computeResults(int callIndex, int[] groups, int rowCount, Vector target) {
        SharedAccumulator.resetVector(target, rowCount);
        resultWriters.get(callIndex).writeResults(groups, rowCount, target);
    }

    /** Adds the state of {@code sources[i]} to {@code targets[i]}. */
    public void mergeGroups(Scope scope, int[] sources, int[] targets, int groupCount) {
        mergers.computeIfAbsent(scope, this::createMerger)
                .addBatch(new Vector[0], new GroupedRows(sources, targets, groupCount));
    }

    /**
     * Adds the value sets of {@code sources[i]} to the multisets of {@code targets[i]} if {@code change} is 1, and removes them again if it is -1.
     */
    public void addMultiplicities(int[] sources, int[] targets, int groupCount, int change) {
        for (SharedAccumulator shared : accumulators) {
            if (shared.accumulator() instanceof ValueSetAccumulator distinct) {
                distinct.addMultiplicities(new GroupedRows(sources, targets, groupCount), change);
            }
        }
    }

    /** Empties the {@link Scope#SCALARS} of {@code groups}. */
    public void resetScalars(int[] groups, int groupCount) {
        for (int i = 0; i < groupCount; i++) {
            store.resetGroup(groups[i]);
        }
        for (SharedAccumulator shared : accumulators) {
            if (Scope.SCALARS.includes(shared.accumulator())) {
                shared.accumulator().removeObjects(groups, groupCount);
            }
        }
    }

    public GroupCodec getCodec(Scope scope) {
        return codecs.computeIfAbsent(scope, _ -> new GroupCodec(store, listAccumulators(scope)));
    }

    /** Discards all groups, and frees their memory. */
    public void releaseMemory() {
        accumulators.forEach(shared -> shared.accumulator().releaseMemory());
        store.releaseMemory();
        store.allocateGroup();
    }

    /** Returns the size of the fixed-width state of one group. */
    public int getGroupBytes() {
        return store.getStride() * Long.BYTES;
    }

    /** Returns about the stored size of the distinct values of one argument in all groups. */
    public long estimateDistinctBytes() {
        return findMaximum(ValueSetAccumulator::estimateValueBytes);
    }

    /** Returns about the stored size of the largest set of distinct values. */
    public long estimateLargestSetBytes() {
        return findMaximum(ValueSetAccumulator::estimateLargestSetBytes);
    }

    private long findMaximum(ToLongFunction<ValueSetAccumulator> estimator) {
        long maxBytes = 0;
        for (int i = 0; i < accumulators.size(); i++) {
            if (accumulators.get(i).accumulator() instanceof ValueSetAccumulator distinct) {
                maxBytes = Math.max(maxBytes, estimator.applyAsLong(distinct));
            }
        }
        return maxBytes;
    }

    public long getRetainedBytes() {
        long byteCount = store.getRetainedBytes();
        for (SharedAccumulator shared : accumulators) {
            byteCount += shared.accumulator().getRetainedBytes();
        }
        return byteCount;
    }

    private Input bindInput(InputKind kind, InputBinder binder) {
        BatchAdder adder = new BatchAdder(store, kind, accumulators);
        BoundColumns columns = new BoundColumns(adder.getColumns(), binder);
        return batch -> adder.addBatch(columns.readVectors(), batch);
    }

    private BatchAdder createMerger(Scope scope) {
        return new BatchAdder(store, InputKind.GROUPS, listAccumulators(scope));
    }

    private List<SharedAccumulator> listAccumulators(Scope scope) {
        return accumulators.stream()
                .filter(shared -> scope.includes(shared.accumulator()))
                .toList();
    }

    /** Bound input columns. */
    @FunctionalInterface
    public interface Input {
        /** Adds rows of the current batch to their groups. */
        void addRows(GroupedRows batch);
    }

    /** Bound arguments. */
    public interface RunInput extends Input {
        void addRuns(MaskedRuns runs);
    }

    /** A part of the state of a group. */
    public enum Scope {
        ALL,
        /** All but the value sets of {@code COUNT(DISTINCT)} and percentiles, whose size grows with the number of rows. */
        SCALARS,
        VALUE_SETS;

        private boolean includes(Accumulator accumulator) {
            return this == ALL || accumulator instanceof ValueSetAccumulator == (this == VALUE_SETS);
        }
    }
}
