package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.tile.TileColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of a list of aggregate calls for any number of groups. */
public final class AggregateTable {
    /** A group that always exists and never holds a row. */
    public static final int EMPTY_GROUP = 0;

    private static final Comparator<AggregateCall> CALL_ORDER = Comparator.comparing(AggregateCall::function)
            .thenComparing(call -> call.type().kind())
            .thenComparingInt(call -> call.type().scale());

    private final GroupStore store = new GroupStore();
    private final List<ResultWriter> resultWriters;
    private final List<SharedAccumulator> accumulators;
    private final boolean dependsOnOrder;
    private final Map<Scope, GroupCodec> codecs = new EnumMap<>(Scope.class);
    private final boolean hasObjects;
    private final ValueSetAccumulator[] valueSets;
    private @Nullable Input ownPartials;

    /** If {@code ordered}, the caller must add each group's values and partials, in event order. */
    public AggregateTable(List<AggregateCall> calls, boolean ordered) {
        this(calls, ordered, SetUse.ROWS);
    }

    /** Tables with any {@code setUse} read each other's partials. */
    public AggregateTable(List<AggregateCall> calls, boolean ordered, SetUse setUse) {
        AccumulatorSet accumulatorSet = new AccumulatorSet(store, ordered, setUse);
        // Tables whose calls differ only in their order then share the generated loops.
        Map<AggregateCall, ResultWriter> writers = new HashMap<>();
        calls.stream().sorted(CALL_ORDER).forEach(call -> writers.put(call, accumulatorSet.addCall(call)));
        resultWriters = calls.stream().map(writers::get).toList();
        accumulators = accumulatorSet.getAccumulators();
        dependsOnOrder =
                accumulators.stream().anyMatch(shared -> shared.accumulator() instanceof OrderedFirstLastAccumulator);
        hasObjects = !listStringInputs(/* partials= */ true).isEmpty()
                || accumulators.stream().anyMatch(shared -> shared.accumulator() instanceof ObjectAccumulator);
        valueSets = accumulators.stream()
                .map(SharedAccumulator::accumulator)
                .filter(ValueSetAccumulator.class::isInstance)
                .toArray(ValueSetAccumulator[]::new);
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

    /** Returns true if the state of a group can be far larger than {@link #getGroupBytes}. */
    public boolean hasObjects() {
        return hasObjects;
    }

    public boolean hasValueSets() {
        return valueSets.length > 0;
    }

    /** Returns true if a value set is not a sorted array, and so is slow to merge. */
    public boolean hasIncrementalSets() {
        return Arrays.stream(valueSets).anyMatch(ValueSetAccumulator.Incremental.class::isInstance);
    }

    /** Returns the strings among the arguments, or among the selected values of partials. */
    public List<Expression> listStringInputs(boolean partials) {
        return accumulators.stream()
                .filter(shared -> !partials || shared.accumulator() instanceof SelectingAccumulator)
                .flatMap(shared -> shared.listInputs(partials ? InputKind.PARTIALS : InputKind.VALUES).stream())
                .filter(input -> input.type().kind() == TypeKind.VARCHAR)
                .toList();
    }

    /** Returns true if the values of a group must be added in event order. */
    public boolean dependsOnOrder() {
        return dependsOnOrder;
    }

    /** Binds the partial columns of the calls. */
    public Input bindPartials(InputBinder binder) {
        return bindInput(InputKind.PARTIALS, binder);
    }

    /** Returns an input of arguments, or of {@code partials}, that the caller reads itself. */
    public VectorInput createVectorInput(boolean partials) {
        return new BatchAdder(store, partials ? InputKind.PARTIALS : InputKind.VALUES, accumulators);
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

    /** Empties the {@link Scope#SCALARS} state of {@code groups}. */
    public void resetScalars(int[] groups, int groupCount) {
        for (int i = 0; i < groupCount; i++) {
            store.resetGroup(groups[i]);
        }
        listAccumulators(Scope.SCALARS).forEach(shared -> shared.accumulator().removeObjects(groups, groupCount));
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

    /** Returns about the stored size of the largest set of distinct values. */
    public long estimateLargestSetBytes() {
        long maxBytes = 0;
        for (ValueSetAccumulator sets : valueSets) {
            maxBytes = Math.max(maxBytes, sets.estimateLargestSetBytes());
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

    /** Input columns that are not bound. */
    public interface VectorInput {
        /** Returns the distinct inputs of all accumulators. */
        List<Expression> getColumns();

        /** Adds rows of {@code vectors}, which hold {@link #getColumns}, to groups that are in the L2 cache. */
        void addToCachedGroups(Vector[] vectors, GroupedRows batch);
    }

    /** Bound arguments. */
    public interface RunInput extends Input {
        void addRuns(MaskedRuns runs);
    }

    /** The main use of a table's value sets, which decides their representation. */
    public enum SetUse {
        /** They take rows, and are read once. */
        ROWS,
        /** They are merged from a few parts for each window. */
        MERGED,
        /** They are read after each of many small changes. */
        INCREMENTAL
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
