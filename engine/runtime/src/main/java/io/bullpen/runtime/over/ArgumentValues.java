package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** One argument's values by position: those of the current block, and the retained ones. All share one dictionary. */
final class ArgumentValues {

    final KeyRuns runs;
    final RowHistory history;
    final SqlType type;
    private final ColumnBuffer strings;
    private final Vector single;
    private final Vector requested;

    /** For each run, what is added to a requested position to give its row in {@code requested}. */
    private int[] requestOffsets = {};

    private Vector block;

    ArgumentValues(SqlType type, KeyRuns runs, int maxRetainedRows) {
        this.type = type;
        this.runs = runs;
        history = new RowHistory(runs, maxRetainedRows);
        strings = new ColumnBuffer(type);
        block = strings.vector;
        single = createVector(type);
        requested = createVector(type);
    }

    /** Stages a block. {@code input} is null for the absent argument of {@code COUNT(*)}. */
    void beginBlock(@Nullable Vector input) {

        if (input != null) {
            if (type.kind() == TypeKind.VARCHAR) {
                strings.copyRows(input, runs.rowCount, 0);
            } else {
                block = input;
            }
        }
        history.stageBlock(input == null ? null : block);
    }

    Vector getBlock() {
        return block;
    }

    /** Returns a vector with the values' dictionary. */
    Vector createVector(SqlType vectorType) {
        Vector vector = new Vector(vectorType);
        resetVector(vector, 1);
        return vector;
    }

    void resetVector(Vector vector, int capacity) {
        vector.setDictionary(strings.vector.getDictionary());
        vector.reset(capacity);
    }

    /** Makes the positions {@code [start, end)} of {@code run} readable from the next {@link #loadRequested} onward. */
    void requestPositions(int run, int start, int end) {
        int runStart = runs.runStarts[run];
        requestOffsets = IntArrays.grow(requestOffsets, runs.runCount);
        requestOffsets[run] =
                history.requestValues(runs.runKeyIds[run], runStart - start, Math.min(end, runStart) - start) - start;
    }

    /** Loads the requested positions from the history, in place of those that the previous call loaded. */
    void loadRequested() {
        history.loadRequested(requested);
    }

    /** Returns the vector with the value at a position of {@code run} that is in the block or was requested. */
    Vector getVector(int run, int position) {
        return position < runs.runStarts[run] ? requested : block;
    }

    /** Returns the row of a position in {@link #getVector}. */
    int getRow(int run, int position) {
        return position < runs.runStarts[run] ? requestOffsets[run] + position : position;
    }

    /** Overwrites {@code row} of {@code target} with the value at a position of {@code run}. */
    void loadValue(int run, int position, Vector target, int row) {
        copyRow(getVector(run, position), getRow(run, position), target, row);
    }

    /** Returns a reused vector whose row 0 has the given words. */
    Vector wrapValue(long high, long low) {
        single.setWide(0, high, low);
        return single;
    }

    void writeValue(ByteWriter target, long high, long low) {
        VectorCodec.writeRows(target, wrapValue(high, low), 1);
    }

    /** Returns a reused vector whose row 0 is what {@link #writeValue} wrote. */
    Vector readValue(ByteReader source) {
        VectorCodec.readRows(source, single, 1);
        return single;
    }

    int compareStrings(int leftCode, int rightCode) {
        StringDictionary dictionary = strings.vector.getDictionary();
        return VectorRows.compareStrings(dictionary, leftCode, dictionary, rightCode);
    }

    long getDictionaryBytes() {
        return strings.getDictionaryBytes();
    }

    long getRetainedBytes() {
        return history.getRetainedBytes() + strings.getRetainedBytes();
    }

    static void copyRow(Vector source, int sourceRow, Vector target, int row) {
        target.setWide(row, source.getHighWord(sourceRow), source.getWords()[sourceRow]);
        target.setMark(row, source.getMark(sourceRow));
    }
}
