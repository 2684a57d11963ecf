package io.bullpen.dataflow.graph;

import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.execution.EventRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The source rows of one task, in batches of random sizes whose dictionaries are sometimes replaced. */
final class BoxedSource implements TaskGraph.SourceRows {
    private final Random random;
    private final List<Vector> columns;
    private final Deque<EventRow> remainingRows = new ArrayDeque<>();

    BoxedSource(StreamTable table, Random random) {
        this.random = random;
        columns = Stream.concat(table.columns().stream().map(Column::type), Stream.of(SqlType.BIGINT))
                .map(Vector::new)
                .toList();
    }

    static Position getPosition(EventRow row) {
        return new Position(row.timeNanos(), Position.toSequence(row.partition(), row.offset()));
    }

    void addRow(EventRow row) {
        remainingRows.add(row);
    }

    @Override
    public int loadBatch() {
        int rowCount =
                Math.min(remainingRows.size(), random.nextBoolean() ? Vector.BATCH_CAPACITY : random.nextInt(1, 50));
        for (Vector column : columns) {
            column.reset(rowCount);
            if (random.nextInt(20) == 0) {
                column.setDictionary(new StringDictionary());
            }
        }
        for (int row = 0; row < rowCount; row++) {
            EventRow source = remainingRows.remove();
            for (int column = 0; column < source.values().length; column++) {
                columns.get(column).setObject(row, source.values()[column]);
            }
            columns.getLast().setObject(row, getPosition(source).sequence());
        }
        return rowCount;
    }

    @Override
    public Vector getColumn(int index) {
        return columns.get(index);
    }

    /** Returns a source with all rows of {@code workload}, whose first column is the offset and whose last is the time. */
    static BoxedSource createWithRows(GraphWorkload workload, Random random) {
        BoxedSource source = new BoxedSource(workload.stream(), random);
        workload.rows()
                .forEach(row -> source.addRow(
                        EventRow.ofSource((Long) row.getLast(), 0, (Long) row.getFirst(), row.toArray())));
        return source;
    }
}
