package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import org.jspecify.annotations.Nullable;

/** One argument's values by position: those of the current block, and the retained ones. All share one dictionary. */
final class ArgumentValues {
    private static final int[] FIRST_ROW = {0};

    final KeyRuns runs;
    final RowHistory history;
    final SqlType type;
    private final ColumnBuffer strings;
    private final Vector single;
    private Vector block;

    ArgumentValues(SqlType type, KeyRuns runs, int maxRetainedRows) {
        this.type = type;
        this.runs = runs;
        history = new RowHistory(runs, maxRetainedRows);
        strings = new ColumnBuffer(type);
        block = strings.vector;
        single = createVector(type);
    }

    /** Stages a block. {@code input} is null for the absent argument of {@code COUNT(*)}. */
    void beginBlock(@Nullable Vector input) {
        history.beginBlock();
        if (input != null) {
            if (type.kind() == TypeKind.VARCHAR) {
                strings.copyRows(input, runs.rowCount, 0);
            } else {
                block = input;
            }
            history.stageValues(block, runs.rowCount);
        }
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

    /** Overwrites {@code row} of {@code target} with the value at a position of {@code run}. */
    void loadValue(int run, int position, Vector target, int row) {
        int distance = runs.runStarts[run] - position;
        if (distance > 0) {
            history.loadValue(runs.runKeyIds[run], distance, target, row);
        } else {
            copyRow(block, position, target, row);
        }
    }

    /** Returns a reused vector whose row 0 has the given words. */
    Vector wrapValue(long high, long low) {
        single.setWide(0, high, low);
        return single;
    }

    void writeValue(ByteWriter target, long high, long low) {
        VectorCodec.writeRows(target, wrapValue(high, low), FIRST_ROW, 1);
    }

    /** Returns a reused vector whose row 0 is what {@link #writeValue} wrote. */
    Vector readValue(ByteReader source) {
        VectorCodec.readRows(source, single, 1);
        return single;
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
