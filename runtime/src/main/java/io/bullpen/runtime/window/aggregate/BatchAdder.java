package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Adds batches to a list of accumulators, and runs their {@link WordUpdate}s together in generated loops. */
final class BatchAdder {
    /** Keeps a loop small enough for the JIT compiler to inline every call. */
    private static final int MAX_UPDATES_PER_LOOP = 12;

    /** From this mean number of adjacent rows per group, a loop per run and accumulator costs less than the row loop. */
    private static final int MIN_RUN_LENGTH = 16;

    private static final int SAMPLE_STRIDE = 17;
    private static final byte[] ALL_PRESENT = new byte[Vector.BATCH_CAPACITY];

    private final GroupStore store;
    private final InputKind kind;
    private final List<Accumulator> accumulators;
    private final Vector[][] inputs;
    private final List<Pass> passes;

    BatchAdder(GroupStore store, InputKind kind, List<SharedAccumulator> targets) {
        this.store = store;
        this.kind = kind;
        accumulators = targets.stream().map(SharedAccumulator::accumulator).toList();
        inputs = new Vector[accumulators.size()][];
        passes = IntStream.range(0, accumulators.size())
                .filter(i -> accumulators.get(i).findWordUpdate(kind) != null)
                .boxed()
                .gather(Gatherers.windowFixed(MAX_UPDATES_PER_LOOP))
                .map(Pass::new)
                .toList();
    }

    /** Adds row i to {@code groups[i]}. {@code inputReader} returns the vectors for the accumulator at an index. */
    void addBatch(IntFunction<Vector[]> inputReader, int[] groups, int rowCount) {
        Arrays.setAll(inputs, inputReader);
        boolean longRuns = kind == InputKind.VALUES && estimateRunCount(groups, rowCount) * MIN_RUN_LENGTH <= rowCount;
        if (!passes.isEmpty() && !longRuns) {
            store.prefetchGroups(groups, rowCount);
        }
        for (Pass pass : passes) {
            pass.addRows(groups, rowCount, longRuns);
        }
        for (int i = 0; i < inputs.length; i++) {
            switch (kind) {
                case VALUES -> accumulators.get(i).addValues(inputs[i], groups, rowCount);
                case PARTIALS -> accumulators.get(i).addPartials(inputs[i], groups, rowCount);
            }
        }
    }

    private static int estimateRunCount(int[] groups, int rowCount) {
        int boundaryCount = 0;
        for (int row = 1; row < rowCount; row += SAMPLE_STRIDE) {
            boundaryCount += Integer.signum(groups[row] ^ groups[row - 1]);
        }
        return 1 + boundaryCount * SAMPLE_STRIDE;
    }

    /** The accumulators that share one loop, and the reused arguments of that loop. */
    private final class Pass {
        private final List<Integer> indexes;
        private final Accumulator[] members;
        private final long[][][] words;
        private final byte[][] marks;
        private final UpdateLoop plainLoop;
        private final UpdateLoop markedLoop;

        Pass(List<Integer> indexes) {
            this.indexes = indexes;
            members = indexes.stream().map(accumulators::get).toArray(Accumulator[]::new);
            List<WordUpdate> updates = Arrays.stream(members)
                    .map(member -> member.findWordUpdate(kind))
                    .toList();
            words = updates.stream()
                    .map(update -> new long[update.wordCount()][])
                    .toArray(long[][][]::new);
            marks = new byte[members.length][];
            plainLoop = UpdateLoopGenerator.getLoop(new UpdateLoop.Shape(updates, store.getStride(), false));
            markedLoop = UpdateLoopGenerator.getLoop(new UpdateLoop.Shape(updates, store.getStride(), true));
        }

        void addRows(int[] groups, int rowCount, boolean longRuns) {
            boolean anyMarked = false;
            for (int i = 0; i < members.length; i++) {
                Vector[] vectors = inputs[indexes.get(i)];
                for (int input = 0; input < words[i].length; input++) {
                    words[i][input] = vectors[input].getWords();
                }
                boolean marked = vectors.length > 0 && vectors[0].hasMarks();
                marks[i] = marked ? vectors[0].useMarks() : ALL_PRESENT;
                anyMarked |= marked;
            }
            if (longRuns && !anyMarked) {
                addRuns(groups, rowCount);
            } else {
                (anyMarked ? markedLoop : plainLoop).addRows(members, words, marks, store.getWords(), groups, rowCount);
            }
        }

        private void addRuns(int[] groups, int rowCount) {
            for (int start = 0, end = 0; start < rowCount; start = end) {
                while (end < rowCount && groups[end] == groups[start]) {
                    end++;
                }
                for (int i = 0; i < members.length; i++) {
                    members[i].addRun(inputs[indexes.get(i)], groups[start], start, end);
                }
            }
        }
    }
}
