package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.UpdateLoop.UpdateCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Adds batches to a list of accumulators, and runs their {@link WordUpdate}s together in generated loops. The loops
 * handle only what the input has held so far, and are replaced at the first NULL or wide value of a column.
 */
final class BatchAdder implements AggregateTable.VectorInput {
    /** Keeps a loop small enough for the JIT compiler to inline every call. */
    private static final int MAX_UPDATES_PER_LOOP = 12;

    private final GroupStore store;
    private final InputKind kind;
    private final List<Expression> columns;
    private final LoopColumn[] loopColumns;
    private final Member[] members;
    private Pass[] passes = {};

    BatchAdder(GroupStore store, InputKind kind, List<SharedAccumulator> targets) {
        this.store = store;
        this.kind = kind;
        columns = targets.stream()
                .flatMap(shared -> shared.listInputs(kind).stream())
                .distinct()
                .toList();
        loopColumns = columns.stream().map(_ -> new LoopColumn()).toArray(LoopColumn[]::new);
        members = targets.stream().map(Member::new).toArray(Member[]::new);
    }

    /** Returns an input that adds what the {@link SharedAccumulator#partials} of {@code targets} hold at that time. */
    static AggregateTable.Input bindOwnPartials(GroupStore store, List<SharedAccumulator> targets) {
        BatchAdder adder = new BatchAdder(store, InputKind.PARTIALS, targets);
        Vector[] partials = SharedAccumulator.listPartials(targets);
        return batch -> adder.addBatch(partials, batch);
    }

    @Override
    public List<Expression> getColumns() {
        return columns;
    }

    /** Is {@link #addToCachedGroups} for groups that may not be in the cache. */
    void addBatch(Vector[] vectors, GroupedRows batch) {
        prepareLoops(vectors);
        if (passes.length > 0) {
            store.prefetchGroups(batch.groups(), batch.size());
        }
        runLoops(batch);
    }

    @Override
    public void addToCachedGroups(Vector[] vectors, GroupedRows batch) {
        prepareLoops(vectors);
        runLoops(batch);
    }

    private void runLoops(GroupedRows batch) {
        for (Pass pass : passes) {
            pass.addRows(batch);
        }
        for (Member member : members) {
            member.addRemainder(batch);
        }
    }

    /** Is {@link #addBatch} for values in long runs. {@code inputs} has those of each accumulator. */
    void addRuns(Vector[] vectors, TileColumn[][] inputs, MaskedRuns runs) {
        prepareLoops(vectors);
        store.prefetchGroups(runs.getGroupedRuns().groups(), runs.size());
        for (int i = 0; i < members.length; i++) {
            members[i].addRuns(inputs[i], runs);
        }
    }

    private void prepareLoops(Vector[] vectors) {
        for (int i = 0; i < vectors.length; i++) {
            loopColumns[i].setVector(vectors[i]);
        }
        boolean changed = false;
        for (Member member : members) {
            changed |= member.prepareBatch(vectors);
        }
        if (changed) {
            passes = Arrays.stream(members)
                    .filter(member -> member.update != null)
                    .gather(Gatherers.windowFixed(MAX_UPDATES_PER_LOOP))
                    .map(Pass::new)
                    .toArray(Pass[]::new);
        }
    }

    /** An accumulator and the indexes of its inputs among {@code columns}. */
    private final class Member {
        private final Accumulator accumulator;
        private final List<Integer> columnIndexes;
        private final Vector[] inputs;
        private @Nullable WordUpdate update;
        private boolean marked;

        /** Applies {@code update} alone, and is created on demand. */
        private @Nullable Pass ownPass;

        Member(SharedAccumulator shared) {
            accumulator = shared.accumulator();
            columnIndexes =
                    shared.listInputs(kind).stream().map(columns::indexOf).toList();
            inputs = new Vector[columnIndexes.size()];
        }

        /** Returns true if the batch needs another call than the previous one. */
        boolean prepareBatch(Vector[] vectors) {
            WordUpdate previousUpdate = update;
            boolean previouslyMarked = marked;
            for (int i = 0; i < inputs.length; i++) {
                inputs[i] = vectors[columnIndexes.get(i)];
            }
            if (inputs.length > 0) {
                accumulator.prepareBatch(inputs[0]);
                marked = loopColumns[columnIndexes.getFirst()].canHaveMarks();
            }
            update = accumulator.findWordUpdate(kind);
            boolean changed = marked != previouslyMarked || !Objects.equals(update, previousUpdate);
            ownPass = changed ? null : ownPass;
            return changed;
        }

        void addRuns(TileColumn[] tileColumns, MaskedRuns runs) {
            runs.includeAllRows();
            if (tileColumns.length > 0) {
                runs.skipMarkedRows(tileColumns[0]);
            }
            GroupedRows rows = accumulator.reduceRuns(tileColumns, runs);
            if (rows.size() == 0) {
                return;
            }
            if (update != null) {
                ownPass = ownPass == null ? new Pass(List.of(this)) : ownPass;
                ownPass.addRows(rows);
            }
            addRemainder(rows);
        }

        UpdateCall createCall() {
            return new UpdateCall(Objects.requireNonNull(update), columnIndexes, marked);
        }

        void addRemainder(GroupedRows batch) {
            switch (kind) {
                case VALUES -> accumulator.addValues(inputs, batch);
                case PARTIALS -> accumulator.addPartials(inputs, batch);
            }
        }
    }

    /** The accumulators that share one loop. */
    private final class Pass {
        private final Accumulator[] accumulators;
        private final UpdateLoop loop;

        Pass(List<Member> passMembers) {
            accumulators =
                    passMembers.stream().map(member -> member.accumulator).toArray(Accumulator[]::new);
            List<UpdateCall> calls =
                    passMembers.stream().map(Member::createCall).toList();
            loop = UpdateLoopGenerator.getLoop(new UpdateLoop.Shape(calls, store.getStride()));
        }

        void addRows(GroupedRows batch) {
            loop.addRows(accumulators, loopColumns, store.getWords(), batch.rows(), batch.groups(), batch.size());
        }
    }
}
