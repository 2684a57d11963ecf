package io.bullpen.runtime.over.function;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.key.OperatorKeys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The results of the runs of a block that one call has computed separately, in the order of their computation. */
final class RunResults {
    private final OperatorKeys keys;
    private final BitSet addedRuns = new BitSet();
    private final Supplier<Vector> resultBuffer;
    private final Supplier<Vector> blockBuffer;
    private final Supplier<Buffers> buffers;
    private int addedRowCount;
    private int resultCount;

    private static final class Buffers {

        /** For each added run, the index of a row's result minus that row. */
        int[] offsets = {};

        int[] rowRuns = {};
    }

    RunResults(ArgumentValues argument, SqlType type) {
        keys = argument.getKeys();
        resultBuffer = argument.bindVector(type);
        blockBuffer = argument.bindVector(type);
        buffers = keys.getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    boolean isEmpty() {
        return addedRuns.isEmpty();
    }

    boolean hasRun(int run) {
        return addedRuns.get(run);
    }

    void clear() {
        addedRuns.clear();
        addedRowCount = 0;
        resultCount = 0;
    }

    /** Adds a run, whose results {@link #appendResults} must supply. Returns false if it has been added before. */
    boolean tryAddRun(KeyRuns runs, int run) {
        if (hasRun(run)) {
            return false;
        }
        Buffers borrowed = buffers.get();
        borrowed.offsets = IntArrays.grow(borrowed.offsets, runs.getCount(), 0);
        borrowed.offsets[run] = addedRowCount - runs.getStart(run);
        addedRowCount += runs.getLength(run);
        addedRuns.set(run);
        return true;
    }

    /** Takes the results of the runs that were added since the previous call. */
    void appendResults(Vector results) {
        if (resultCount == 0) {
            resultBuffer.get().reset(addedRowCount);
        }
        int count = addedRowCount - resultCount;
        resultBuffer.get().appendRange(resultCount, results, 0, count);
        resultCount = addedRowCount;
    }

    /** Returns the run of each of the first {@code count} of {@code rows}, in an array that the next call reuses. */
    int[] findRuns(int[] rows, int count) {
        KeyRuns runs = keys.getRuns();
        Buffers borrowed = buffers.get();
        borrowed.rowRuns = IntArrays.grow(borrowed.rowRuns, count, 0);
        int run = 0;
        for (int i = 0; i < count; i++) {
            if (rows[i] < runs.getStart(run) || rows[i] >= runs.getEnd(run)) {
                run = runs.findRun(rows[i]);
            }
            borrowed.rowRuns[i] = run;
        }
        return borrowed.rowRuns;
    }

    /** Is {@link ColumnReader#gatherRows}, given the run of each row. {@code otherResults} has the runs that are absent. */
    void gatherRows(int[] rows, int[] rowRuns, int count, @Nullable ColumnReader otherResults, Vector target) {
        Vector results = resultBuffer.get();
        if (otherResults != null) {
            otherResults.gatherRows(rows, count, target);
        } else {
            target.reset(count);
            target.setDictionary(results.getDictionary());
        }
        int[] offsets = buffers.get().offsets;
        for (int i = 0; i < count; i++) {
            if (hasRun(rowRuns[i])) {
                copyRow(results, rows[i] + offsets[rowRuns[i]], target, i);
            }
        }
    }

    /** Returns the results of all rows. {@code otherResults} has the runs that are absent. */
    ColumnReader assembleBlock(@Nullable ColumnReader otherResults) {
        KeyRuns runs = keys.getRuns();
        Vector block = blockBuffer.get();
        if (otherResults != null) {
            block.copyFrom(otherResults.read(), runs.getRowCount());
        } else {
            block.reset(runs.getRowCount());
        }
        Vector results = resultBuffer.get();
        int[] offsets = buffers.get().offsets;
        for (int run = addedRuns.nextSetBit(0); run >= 0; run = addedRuns.nextSetBit(run + 1)) {
            for (int row = runs.getStart(run); row < runs.getEnd(run); row++) {
                copyRow(results, row + offsets[run], block, row);
            }
        }
        return () -> block;
    }

    private static void copyRow(Vector source, int sourceRow, Vector target, int row) {
        target.setWide(row, source.getHighWord(sourceRow), source.getWords()[sourceRow]);
        target.setMark(row, source.getMark(sourceRow));
    }
}
