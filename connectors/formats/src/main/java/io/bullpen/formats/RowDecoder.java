package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes record values into vectors. A record has one row, or one for each element of its longest ARRAY column. A
 * decoder never throws on bad input, and belongs to one thread.
 */
public final class RowDecoder {
    /** Fewer records do not repay the start of a loop for each field. */
    private static final int MIN_SCANNED_COUNT = 4;

    private static final int MAX_PAUSE_CALLS = 255;

    private final RecordParser parser;
    private final RecordScan scan = new RecordScan();
    private final FieldReader[] readers;
    private final ArrayReader[] arrays;
    /** The readers of the columns that have one value in all rows of a record. */
    private final FieldReader[] repeatedReaders;

    /** Why each of the current values is invalid, or null. */
    private final @Nullable String[] problems = new String[RecordValues.CAPACITY];

    private final int[] rowCounts = new int[RecordValues.CAPACITY];
    private final RecordValues singleValue = new RecordValues();
    /** The index after the last problem. */
    private int problemEnd;

    /** Doubles with each scan in which most records fail, and is otherwise 0. Half as many calls then omit the scan. */
    private int pauseCallCount;

    private int unscannedCallCount;

    /** The index of the value that the parser has been given. */
    private int parsedIndex;

    private RowDecoder(
            RecordParser parser,
            List<FieldReader> readers,
            List<ArrayReader> arrays,
            List<FieldReader> repeatedReaders) {
        this.parser = parser;
        this.readers = readers.toArray(FieldReader[]::new);
        this.arrays = arrays.toArray(ArrayReader[]::new);
        this.repeatedReaders = repeatedReaders.toArray(FieldReader[]::new);
        Arrays.fill(rowCounts, 1);
    }

    /** Is {@link #create(StreamTable, SchemaHistory)} for a table whose options hold all that its format needs. */
    public static RowDecoder create(StreamTable table) {
        return create(table, SchemaHistory.EMPTY);
    }

    /** Returns a decoder of the columns of {@code table} that lie in the record's value. */
    public static RowDecoder create(StreamTable table, SchemaHistory history) {
        return create(
                table,
                history,
                createReaders(table.columns(), table.timestampUnitNanos(), _ -> false),
                parser -> parser);
    }

    /** {@code extension} adds the METADATA columns to the parser of the value. */
    static RowDecoder create(
            StreamTable table,
            SchemaHistory history,
            List<FieldReader> readers,
            UnaryOperator<RecordParser> extension) {
        List<FieldReader> repeatedReaders = new ArrayList<>();
        SelectionBuilder builder = new SelectionBuilder();
        for (int i = 0; i < readers.size(); i++) {
            switch (table.sources().get(i)) {
                case ColumnSource.Field(List<PathStep> path) -> builder.addField(path, readers.get(i));
                case ColumnSource.ArrayLength(List<PathStep> path) -> builder.addArrayLength(path, readers.get(i));
                case ColumnSource.Metadata _ -> repeatedReaders.add(readers.get(i));
                case ColumnSource.Computed _, ColumnSource.RowNumber _ -> {}
            }
        }
        Selection selection = builder.buildSelection();
        RecordParser parser = RecordFormat.of(table.format()).createParser(table, history, selection);
        repeatedReaders.addAll(selection.listReaders());
        return new RowDecoder(extension.apply(parser), readers, builder.listArrays(), repeatedReaders);
    }

    /** Returns a decoder of what a {@link RowEncoder} of {@code format} and {@code columns} writes. */
    public static RowDecoder createForResults(DataFormat format, List<Column> columns) {
        List<FieldReader> readers = columns.stream()
                .map(column -> new FieldReader(column, EpochUnit.ofResult(column.type()), false))
                .toList();
        return new RowDecoder(RecordFormat.of(format).createResultParser(readers), readers, List.of(), readers);
    }

    static List<FieldReader> createReaders(
            List<Column> columns, @Nullable Long timestampUnitNanos, IntPredicate isLegacyColumn) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new FieldReader(columns.get(index), timestampUnitNanos, isLegacyColumn.test(index)))
                .toList();
    }

    /**
     * Decodes {@code values}, of which none is null, into the rows from {@code firstRow} on, replacing whatever an
     * earlier call left there. A value with a {@link #getProblem problem} has one row with unspecified contents.
     *
     * @param columns one vector per column
     */
    public void decodeRows(RecordValues values, Vector[] columns, int firstRow) {
        for (int i = 0; i < readers.length; i++) {
            readers[i].beginRows(columns[i], firstRow, values.getCount());
        }
        Arrays.fill(problems, 0, problemEnd, null);
        problemEnd = 0;
        if (arrays.length == 0) {
            parseRecords(values, firstRow);
        } else {
            parseRecordsWithArrays(values, firstRow);
        }
        for (FieldReader reader : readers) {
            reader.finishRows();
        }
        for (int i = 0; arrays.length > 0 && i < repeatedReaders.length; i++) {
            repeatFirstRows(repeatedReaders[i].target, firstRow, values.getCount());
        }
    }

    /** Returns why the value at {@code index} of the last call is invalid, or null if it is valid. */
    public @Nullable String getProblem(int index) {
        return problems[index];
    }

    /** Returns how many of the first {@code maxCount} values of the last call precede the first invalid one. */
    int countValidValues(int maxCount) {
        for (int index = 0; index < Math.min(maxCount, problemEnd); index++) {
            if (problems[index] != null) {
                return index;
            }
        }
        return maxCount;
    }

    /** Returns the number of rows, at least 1, of the value at {@code index} of the last call. */
    public int getRowCount(int index) {
        return rowCounts[index];
    }

    /** Is {@link #decodeRows} for one value, and returns its problem. */
    public @Nullable String decodeRow(byte[] source, int offset, int length, Vector[] columns, int row) {
        singleValue.reset(source);
        singleValue.addValue(offset, length);
        decodeRows(singleValue, columns, row);
        return getProblem(0);
    }

    int getParsedIndex() {
        return parsedIndex;
    }

    void setProblem(int index, String problem) {
        problems[index] = problem;
        problemEnd = Math.max(problemEnd, index + 1);
    }

    private void parseRecords(RecordValues values, int firstRow) {
        if (values.getCount() >= MIN_SCANNED_COUNT && --unscannedCallCount < 0 && tryScanRecords(values, firstRow)) {
            return;
        }
        for (int i = 0; i < values.getCount(); i++) {
            parseRecord(values, i, firstRow + i);
        }
    }

    private boolean tryScanRecords(RecordValues values, int firstRow) {
        boolean scanned = scan.tryBegin(values, firstRow) && parser.tryScanRecords(scan, pauseCallCount > 0);
        int failedCount = scanned ? parseFailedRecords(values, firstRow) : values.getCount();
        pauseCallCount = 2 * failedCount > values.getCount() ? Math.min(2 * pauseCallCount + 1, MAX_PAUSE_CALLS) : 0;
        unscannedCallCount = pauseCallCount / 2;
        return scanned;
    }

    private int parseFailedRecords(RecordValues values, int firstRow) {
        int failedCount = 0;
        for (int i = scan.findIncomplete(0); i < values.getCount(); i = scan.findIncomplete(i + 1)) {
            for (FieldReader reader : readers) {
                reader.clearRow(firstRow + i);
            }
            parseRecord(values, i, firstRow + i);
            failedCount++;
        }
        return failedCount;
    }

    private void parseRecordsWithArrays(RecordValues values, int firstRow) {
        int row = firstRow;
        for (int i = 0; i < values.getCount(); i++) {
            parseRecord(values, i, row);
            int rowCount = 1;
            for (int j = 0; problems[i] == null && j < arrays.length; j++) {
                rowCount = Math.max(rowCount, arrays[j].getLength(row));
            }
            for (FieldReader reader : readers) {
                reader.reserveRows(row + rowCount + values.getCount() - i - 1);
            }
            for (int j = 0; problems[i] == null && j < arrays.length; j++) {
                arrays[j].padRows(row, rowCount);
            }
            rowCounts[i] = rowCount;
            row += rowCount;
        }
    }

    private void parseRecord(RecordValues values, int index, int row) {
        parsedIndex = index;
        int start = values.getOffset(index);
        try {
            parser.parseRecord(values.getArray(), start, start + values.getLength(index), row);
        } catch (InvalidRecordException e) {
            setProblem(index, String.valueOf(e.getMessage()));
        }
    }

    private void repeatFirstRows(Vector column, int firstRow, int recordCount) {
        int row = firstRow;
        for (int i = 0; i < recordCount; i++) {
            for (int copy = row + 1; copy < row + rowCounts[i]; copy++) {
                column.setMark(copy, column.getMark(row));
                column.setWide(copy, column.getHighWord(row), column.getWords()[row]);
            }
            row += rowCounts[i];
        }
    }
}
