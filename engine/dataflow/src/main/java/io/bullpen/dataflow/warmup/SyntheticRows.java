package io.bullpen.dataflow.warmup;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Random rows of one stream. Small numbers and the first strings are the most frequent, so state has busy and rare keys. */
final class SyntheticRows implements TaskGraph.SourceRows {
    static final int VALUE_COUNT = 1000;
    /** The JIT compiler counts calls, so many small batches warm more code than a few large ones. */
    static final int BATCH_ROWS = 1024;

    private static final int BATCHES_PER_STEP = 8;

    /** Compiled code that has seen no NULL is discarded at the first one. */
    private static final int ROWS_PER_NULL = 50;

    private final StreamTable table;
    private final int partition;
    private final RandomGenerator random;
    private final List<Vector> columns;
    private Step step = new Step(Position.BEGINNING, Position.BEGINNING, false);
    private int remainingBatchCount;
    private long nextOffset;

    /** {@code strings} has at least {@link #VALUE_COUNT} entries. */
    SyntheticRows(StreamTable table, int partition, StringDictionary strings) {
        this.table = table;
        this.partition = partition;
        random = new SplittableRandom(partition);
        columns = Stream.concat(table.columns().stream().map(Column::type), Stream.of(SqlType.BIGINT))
                .map(Vector::new)
                .toList();
        for (Vector column : columns) {
            column.reset(BATCH_ROWS);
            column.setDictionary(strings);
        }
    }

    /** Returns the share of the rows whose strings have {@code code}. */
    static double computeShare(int code) {
        return Math.log((code + 2.0) / (code + 1)) / Math.log(VALUE_COUNT);
    }

    /** Returns this object, which then has the rows of {@code next}. */
    TaskGraph.SourceRows beginStep(Step next) {
        step = next;
        remainingBatchCount = BATCHES_PER_STEP;
        return this;
    }

    @Override
    public int loadBatch() {
        if (remainingBatchCount == 0) {
            return 0;
        }
        remainingBatchCount--;
        SequenceLayout sequences = SequenceLayout.of(table);
        for (int row = 0; row < BATCH_ROWS; row++) {
            long timeNanos =
                    random.nextLong(step.start().timeNanos(), step.end().timeNanos());
            // All strings of a row are equal, which bounds the number of composite keys.
            long stringCode = drawNumber() - 1;
            for (int index = 0; index < table.columns().size(); index++) {
                columns.get(index).getWords()[row] = drawWord(columns.get(index).getType(), timeNanos, stringCode);
                Column column = table.columns().get(index);
                if (column.nullable() && column.type().kind() != TypeKind.TIMESTAMP) {
                    columns.get(index).setMark(row, random.nextInt(ROWS_PER_NULL) == 0 ? Vector.NULL : Vector.PRESENT);
                }
            }
            columns.getLast().getWords()[row] = sequences.toSequence(partition, nextOffset++);
        }
        return BATCH_ROWS;
    }

    @Override
    public Vector getColumn(int index) {
        return columns.get(index);
    }

    private long drawWord(SqlType type, long timeNanos, long stringCode) {
        return switch (type.kind()) {
            case BOOLEAN -> random.nextInt(2);
            case INT, BIGINT, INTERVAL -> drawNumber();
            case DOUBLE -> Double.doubleToRawLongBits(drawNumber() * random.nextDouble());
            case DECIMAL -> random.nextLong(1, (long) Math.pow(10, Math.min(type.precision(), type.scale() + 3)));
            case VARCHAR -> stringCode;
            case TIMESTAMP -> type.isTime() ? 0 : timeNanos - timeNanos % type.getResolutionNanos();
        };
    }

    private long drawNumber() {
        return (long) Math.pow(VALUE_COUNT, random.nextDouble());
    }
}
