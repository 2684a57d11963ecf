package io.bullpen.statistics;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.state.VectorCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Samples the rows of one reader. A row that is not sampled costs one decrement. The gaps are random, so that a periodic
 * feed cannot bias the sample, and their mean follows the rate, so that a report has about {@code targetCount} rows.
 */
public final class RowSampler {
    /** In two reports per task, a value with a tenth of one task's fair share of the rows appears about 19 times. */
    private static final int MIN_ROWS_PER_TASK = 96;

    private final StreamTable table;
    private final int targetCount;
    private final SplittableRandom random;
    private final DistinctStringCounter distinctStrings;
    private final List<byte[]> rows = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();

    /** The rows since the last report, including those that {@link #remainingGap} has yet to skip. */
    private long scheduledCount = 1;

    private long remainingGap = 1;
    private long meanGap = 1;

    public RowSampler(StreamTable table, int taskIndex, int taskCount, int readerCount) {
        this.table = table;
        targetCount = Math.max(MIN_ROWS_PER_TASK * taskCount, SampleInterval.MAX_RETAINED_ROWS) / readerCount;
        random = new SplittableRandom(taskIndex);
        distinctStrings = new DistinctStringCounter(table);
    }

    /** Counts a row, and returns true if the caller must pass it to {@link #sampleRow}. It is separate so that it is always inlined. */
    public boolean countRow() {
        return --remainingGap == 0;
    }

    /** Returns the rows since the last call, unless none was sampled. */
    public Optional<SampleReport> takeReport() {
        long rowCount = scheduledCount - remainingGap;
        Optional<SampleReport> report = rows.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new SampleReport(rowCount, rows.size(), concatenateRows(), distinctStrings.encodeSketches()));
        rows.clear();
        meanGap = Math.max(1, rowCount / targetCount);
        scheduledCount = 0;
        scheduleNextRow();
        return report;
    }

    /** Counts {@code count} rows with consecutive sequences, and samples those that are due. */
    public void sampleRows(Vector[] columns, int firstRow, int count, long firstSequence) {
        int countedRows = 0;
        while (remainingGap <= count - countedRows) {
            countedRows += (int) remainingGap;
            sampleRow(columns, firstRow + countedRows - 1, firstSequence + countedRows - 1);
        }
        remainingGap -= count - countedRows;
    }

    public void sampleRow(Vector[] columns, int row, long sequence) {
        rows.add(encodeRow(columns, row, sequence));
        distinctStrings.addNewStrings(columns);
        if (rows.size() == 2 * targetCount) {
            rows.removeIf(_ -> random.nextBoolean());
            meanGap *= 2;
        }
        scheduleNextRow();
    }

    private void scheduleNextRow() {
        remainingGap = random.nextLong(1, 2 * meanGap);
        scheduledCount += remainingGap;
    }

    private byte[] encodeRow(Vector[] columns, int row, long sequence) {
        scratch.setLength(0);
        int[] selection = {row};
        for (int index = 0; index < table.columns().size(); index++) {
            int start = scratch.getLength();
            VectorCodec.writeRows(scratch, columns[index], selection, 1);
            if (scratch.getLength() - start > SampledRow.MAX_STRING_LENGTH) {
                scratch.setLength(start);
                Vector prefix = Vector.of(
                        SqlType.VARCHAR, Collections.singletonList(SampledRow.copyValue(columns[index], row)));
                VectorCodec.writeRows(scratch, prefix, new int[] {0}, 1);
            }
        }
        scratch.writeVarint(sequence);
        return scratch.toSlice().copyBytes();
    }

    private ByteSlice concatenateRows() {
        scratch.setLength(0);
        rows.forEach(row -> scratch.writeBytes(row, 0, row.length));
        return ByteSlice.of(scratch.toSlice().copyBytes());
    }

    static List<SampledRow> decodeRows(StreamTable table, SampleReport report) {
        ByteReader source = new ByteReader(report.rows());
        Vector[] columns =
                table.columns().stream().map(Column::type).map(Vector::new).toArray(Vector[]::new);
        List<SampledRow> decoded = new ArrayList<>();
        while (decoded.size() < report.sampledCount()) {
            for (Vector column : columns) {
                VectorCodec.readRows(source, column, 1);
            }
            decoded.add(SampledRow.copyRow(columns, source.readVarint()));
        }
        return decoded;
    }
}
