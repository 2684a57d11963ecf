package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.window.aggregate.UpdateLoop.UpdateCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;

/** Adds batches to a list of accumulators, and runs their {@link WordUpdate}s together in generated loops. */
final class BatchAdder {
    /** Keeps a loop small enough for the JIT compiler to inline every call. */
    private static final int MAX_UPDATES_PER_LOOP = 12;

    private static final byte[] ALL_PRESENT = new byte[Vector.BATCH_CAPACITY];
    private static final long[] ALL_ZEROS = new long[Vector.BATCH_CAPACITY];

    private final GroupStore store;
    private final InputKind kind;
    private final List<Expression> columns;
    private final List<Member> members;
    private final List<Pass> passes;
    private final long[][] words;
    private final byte[][] marks;

    BatchAdder(GroupStore store, InputKind kind, List<SharedAccumulator> targets) {
        this.store = store;
        this.kind = kind;
        columns = targets.stream()
                .flatMap(shared -> shared.listInputs(kind).stream())
                .distinct()
                .toList();
        members = targets.stream().map(Member::new).toList();
        passes = members.stream()
                .filter(member -> member.accumulator.findWordUpdate(kind) != null)
                .gather(Gatherers.windowFixed(MAX_UPDATES_PER_LOOP))
                .map(Pass::new)
                .toList();
        words = new long[columns.size()][];
        marks = new byte[columns.size()][];
    }

    /** Returns an input that adds what the {@link SharedAccumulator#partials} of {@code targets} hold at that time. */
    static AggregateTable.Input bindOwnPartials(GroupStore store, List<SharedAccumulator> targets) {
        BatchAdder adder = new BatchAdder(store, InputKind.PARTIALS, targets);
        Vector[] partials = targets.stream()
                .flatMap(shared -> Arrays.stream(shared.partials()))
                .toArray(Vector[]::new);
        return (groups, rowCount) -> adder.addBatch(partials, groups, rowCount);
    }

    /** Returns the distinct inputs of all accumulators. */
    List<Expression> getColumns() {
        return columns;
    }

    /** Adds row i of {@code vectors}, which hold {@link #getColumns}, to {@code groups[i]}. */
    void addBatch(Vector[] vectors, int[] groups, int rowCount) {
        boolean anyMarked = false;
        for (int i = 0; i < vectors.length; i++) {
            words[i] = vectors[i].isWide() ? ALL_ZEROS : vectors[i].getWords();
            marks[i] = vectors[i].hasMarks() ? vectors[i].useMarks() : ALL_PRESENT;
            anyMarked |= vectors[i].hasMarks();
        }
        if (!passes.isEmpty()) {
            store.prefetchGroups(groups, rowCount);
        }
        for (Pass pass : passes) {
            pass.getLoop(anyMarked).addRows(pass.accumulators, words, marks, store.getWords(), groups, rowCount);
        }
        for (Member member : members) {
            member.addRemainder(vectors, groups, rowCount);
        }
    }

    /** Writes the state of each run of {@code vectors} to the targets' partials, or returns false if one cannot. */
    boolean tryReduceRuns(Vector[] vectors, Runs runs) {
        for (Vector vector : vectors) {
            if (!vector.isPlain()) {
                return false;
            }
        }
        for (Member member : members) {
            if (!member.shared.tryReduceRuns(member.selectInputs(vectors), runs)) {
                return false;
            }
        }
        return true;
    }

    /** An accumulator and the indexes of its inputs among {@code columns}. */
    private final class Member {
        private final SharedAccumulator shared;
        private final Accumulator accumulator;
        private final int[] columnIndexes;
        private final Vector[] inputs;

        Member(SharedAccumulator shared) {
            this.shared = shared;
            accumulator = shared.accumulator();
            columnIndexes =
                    shared.listInputs(kind).stream().mapToInt(columns::indexOf).toArray();
            inputs = new Vector[columnIndexes.length];
        }

        UpdateCall createCall() {
            return new UpdateCall(
                    Objects.requireNonNull(accumulator.findWordUpdate(kind)),
                    Arrays.stream(columnIndexes).boxed().toList());
        }

        void addRemainder(Vector[] vectors, int[] groups, int rowCount) {
            switch (kind) {
                case VALUES -> accumulator.addValues(selectInputs(vectors), groups, rowCount);
                case PARTIALS -> accumulator.addPartials(selectInputs(vectors), groups, rowCount);
            }
        }

        Vector[] selectInputs(Vector[] vectors) {
            for (int i = 0; i < inputs.length; i++) {
                inputs[i] = vectors[columnIndexes[i]];
            }
            return inputs;
        }
    }

    /** The accumulators that share one loop. */
    private final class Pass {
        private final Accumulator[] accumulators;
        private final UpdateLoop plainLoop;
        private final UpdateLoop markedLoop;

        Pass(List<Member> passMembers) {
            accumulators =
                    passMembers.stream().map(member -> member.accumulator).toArray(Accumulator[]::new);
            List<UpdateCall> calls =
                    passMembers.stream().map(Member::createCall).toList();
            plainLoop = UpdateLoopGenerator.getLoop(new UpdateLoop.Shape(calls, store.getStride(), false));
            markedLoop = UpdateLoopGenerator.getLoop(new UpdateLoop.Shape(calls, store.getStride(), true));
        }

        UpdateLoop getLoop(boolean marked) {
            return marked ? markedLoop : plainLoop;
        }
    }
}
