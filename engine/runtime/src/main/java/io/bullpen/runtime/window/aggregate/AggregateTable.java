package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Runs;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The state of a list of aggregate calls for any number of groups. */
public final class AggregateTable {
    /** A group that always exists and never holds a row. It is a valid source of a merge, but not a target. */
    public static final int EMPTY_GROUP = 0;

    private final GroupStore store = new GroupStore();
    private final List<ResultWriter> resultWriters;
    private final List<SharedAccumulator> accumulators;
    private final Map<Scope, Merger> mergers = new EnumMap<>(Scope.class);

    /** If {@code ordered}, the caller must add each group's values and partials, and merge groups, in event order. */
    public AggregateTable(List<AggregateCall> calls, boolean ordered) {
        AccumulatorSet accumulatorSet = new AccumulatorSet(store, ordered);
        resultWriters = calls.stream().map(accumulatorSet::addCall).toList();
        accumulators = accumulatorSet.getAccumulators();
        store.allocateGroup();
    }

    /** Binds the arguments of the calls. */
    public Input bindValues(InputBinder binder) {
        return new ValueInput(store, accumulators, binder);
    }

    /** Binds the partial columns of the calls. */
    public Input bindPartials(InputBinder binder) {
        BatchAdder adder = new BatchAdder(store, InputKind.PARTIALS, accumulators);
        BoundColumns columns = new BoundColumns(adder.getColumns(), binder);
        return (groups, rowCount) -> adder.addBatch(columns.readVectors(), groups, rowCount);
    }

    public int allocateGroup() {
        return store.allocateGroup();
    }

    /** Allocates consecutive groups, and returns the first. */
    public int allocateGroups(int groupCount) {
        return store.allocateGroups(groupCount);
    }

    /** Releases consecutive groups, each of which is empty or has just been released. */
    public void releaseEmptyGroups(int firstGroup, int groupCount) {
        store.releaseEmptyGroups(firstGroup, groupCount);
    }

    public void releaseGroups(int[] groups, int groupCount) {
        accumulators.forEach(shared -> shared.accumulator().removeObjects(groups, groupCount));
        store.releaseGroups(groups, groupCount);
    }

    /** Returns the largest number of groups that existed at one time. */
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

    /** Replaces the rows of {@code target} with the final values of one call. */
    public void computeResults(int callIndex, int[] groups, int rowCount, Vector target) {
        SharedAccumulator.resetVector(target, rowCount);
        resultWriters.get(callIndex).writeResults(groups, rowCount, target);
    }

    /** Adds the state of {@code sources[i]} to {@code targets[i]}. */
    public void mergeGroups(Scope scope, int[] sources, int[] targets, int groupCount) {
        mergers.computeIfAbsent(scope, this::createMerger).mergeGroups(sources, targets, groupCount);
    }

    /** Reverses an earlier merge of the {@link Scope#SETS} of {@code sources}, which have not changed since. */
    public void subtractSets(int[] sources, int[] targets, int groupCount) {
        for (SharedAccumulator shared : accumulators) {
            if (shared.accumulator() instanceof DistinctAccumulator distinct) {
                distinct.subtractPartials(shared.computePartials(sources, groupCount), targets, groupCount);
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

    public GroupCodec createCodec() {
        return new GroupCodec(store, accumulators);
    }

    public long getRetainedBytes() {
        long byteCount = store.getRetainedBytes();
        for (SharedAccumulator shared : accumulators) {
            byteCount += shared.accumulator().getRetainedBytes();
        }
        return byteCount;
    }

    private Merger createMerger(Scope scope) {
        List<SharedAccumulator> members = accumulators.stream()
                .filter(shared -> scope.includes(shared.accumulator()))
                .toList();
        Input input = BatchAdder.bindOwnPartials(store, members);
        return (sources, targets, count) -> {
            members.forEach(shared -> shared.computePartials(sources, count));
            input.addBatch(targets, count);
        };
    }

    private interface Merger {
        void mergeGroups(int[] sources, int[] targets, int groupCount);
    }

    /** Bound input columns. */
    @FunctionalInterface
    public interface Input {
        /** Adds row i of the current batch to {@code groups[i]}. */
        void addBatch(int[] groups, int rowCount);

        /** Adds run i of the current batch to {@code groups[i]}. May overwrite an element of {@code groups} per row. */
        default void addRuns(int[] groups, Runs runs) {
            runs.expandToRows(groups);
            addBatch(groups, runs.getRowCount());
        }
    }

    /** A part of the state of a group. */
    public enum Scope {
        ALL,
        /** The states whose size does not grow with the number of rows. */
        SCALARS,
        /** The value sets of {@code COUNT(DISTINCT)}. */
        SETS;

        private boolean includes(Accumulator accumulator) {
            return this == ALL || this == (accumulator instanceof DistinctAccumulator ? SETS : SCALARS);
        }
    }
}
