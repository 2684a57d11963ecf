package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.plan.table.StreamTable;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Writes the events of a run as tab-separated values, with timestamps in epoch nanoseconds. {@code $sequence} orders those with equal times. */
final class EventExport implements Closeable {
    private final DecodedRows rows;
    private final int columnCount;
    private final Writer output;

    EventExport(StreamTable stream, Path file) throws IOException {
        rows = new DecodedRows(stream);
        columnCount = stream.columns().size() + 1;
        output = Files.newBufferedWriter(file);
        for (Column column : stream.columns()) {
            output.append(column.name()).append('\t');
        }
        output.append("$sequence\n");
    }

    void writeStep(ByteWriter[] partitions) throws IOException {
        for (int partition = 0; partition < partitions.length; partition++) {
            rows.decodeRecords(partition, partitions[partition].toSlice());
        }
        for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
            var text = new StringBuilder();
            for (int row = 0; row < rowCount; row++) {
                for (int column = 0; column < columnCount; column++) {
                    text.append(Objects.toString(rows.getColumn(column).getObject(row), ""))
                            .append(column + 1 < columnCount ? '\t' : '\n');
                }
            }
            output.append(text);
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
