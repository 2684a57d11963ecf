package io.bullpen.formats;

import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes consecutive Kafka records into all columns of a table: the fields of their values, their metadata, and the
 * columns that are computed from those. It never throws on bad input, and belongs to one thread.
 */
public final class RecordDecoder {
    public static final int MAX_VALUE_BYTES = 1 << 20;

    private final RecordValues values = new RecordValues();
    private final RowDecoder rows;
    private final MetadataReader[] metadata;
    private final List<ComputedColumn> computedColumns = new ArrayList<>();
    private final int rowNumberIndex;
    private final int columnCount;
    private final IntArrayList validRows = new IntArrayList();
    private final IntArrayList recordIndexes = new IntArrayList();
    private final SchemaHistory.@Nullable ColumnAddition addition;
    private final StreamTable table;
    private final SchemaHistory history;
    private final boolean legacy;
    private final boolean hasWriterSchema;

    /** Decodes the records that keep the rules of an earlier release: 0.2.0 with a writer schema, and otherwise 0.1.0. */
    private @Nullable RecordDecoder legacyDecoder;

    /** Decodes the columns that the table had before {@link #addition}. */
    private @Nullable RecordDecoder predecessor;

    /** The decoder whose rows the last call returned. */
    private RowDecoder lastRows;

    private @Nullable RecordCursor cursor;
    private int cursorPartition;

    /** The index of the cursor's record among the current values. */
    private int cursorIndex;
    /** Keeps frequent problems from making each record be decoded in many batches. */
    private int batchLimit = RecordValues.CAPACITY;

    public RecordDecoder(StreamTable table, SchemaHistory history) {
        this(table, history, /* legacy= */ false);
    }

    private RecordDecoder(StreamTable table, SchemaHistory history, boolean legacy) {
        this.table = table;
        this.history = history;
        this.legacy = legacy;
        hasWriterSchema = table.hasWriterSchema();
        List<FieldReader> readers = RowDecoder.createReaders(
                table.columns(),
                table.timestampUnitNanos(),
                index -> legacy && !hasWriterSchema && history.isOriginalColumn(index));
        List<MetadataReader> metadataReaders = new ArrayList<>();
        for (int index = 0; index < readers.size(); index++) {
            if (table.sources().get(index) instanceof ColumnSource.Metadata source) {
                metadataReaders.add(new MetadataReader(source, readers.get(index)));
            } else if (table.sources().get(index) instanceof ColumnSource.Computed(Expression expression)) {
                computedColumns.add(new ComputedColumn(table.columns(), index, expression));
            }
        }
        metadata = metadataReaders.toArray(MetadataReader[]::new);
        rowNumberIndex = table.sources().indexOf(new ColumnSource.RowNumber());
        rows = RowDecoder.create(
                table,
                legacy ? history.withLenientEnd(null) : history,
                readers,
                parser -> metadata.length == 0 ? parser : new MetadataParser(parser));
        lastRows = rows;
        addition = history.additions().reversed().stream()
                .filter(each -> each.firstIndex() < readers.size())
                .findFirst()
                .orElse(null);
        columnCount = readers.size();
    }

    /**
     * Decodes the cursor's current record and some of its successors, at most {@code maxCount} in all, as
     * {@link RowDecoder#decodeRows} does. Returns their number, and leaves the cursor where it was.
     */
    public int decodeRecords(int partition, RecordCursor record, int maxCount, Vector[] columns, int firstRow) {
        if (!legacy && hasEarlierRules(partition, record.getOffset())) {
            return decodeLegacyRecords(partition, record, maxCount, columns, firstRow);
        }
        lastRows = rows;
        if (addition == null || !addition.followsRecord(partition, record.getOffset())) {
            return decodeAllColumns(partition, record, maxCount, columns, firstRow);
        }
        int count = decodeAllColumns(partition, record, Math.min(maxCount, batchLimit), columns, firstRow);
        // An added column rejects no earlier record. So the batch ends before a problem, and that record is decoded
        // again alone.
        int validCount = countValidRecords(count);
        batchLimit = Math.clamp(2L * validCount, 1, RecordValues.CAPACITY);
        return validCount > 0 ? validCount : decodeEarlierColumns(partition, record, columns, firstRow);
    }

    private boolean hasEarlierRules(int partition, long offset) {
        return hasWriterSchema ? history.isLenientRecord(partition, offset) : history.isLegacyRecord(partition, offset);
    }

    private int decodeLegacyRecords(int partition, RecordCursor record, int maxCount, Vector[] columns, int firstRow) {
        if (legacyDecoder == null) {
            legacyDecoder = new RecordDecoder(table, history, /* legacy= */ true);
        }
        record.peekValues(values, maxCount);
        int legacyCount = 1;
        for (int index = 1; index < values.getCount(); index++) {
            record.advance();
            legacyCount += hasEarlierRules(partition, record.getOffset()) ? 1 : 0;
        }
        record.rewind(values.getCount() - 1);
        int count = legacyDecoder.decodeRecords(partition, record, legacyCount, columns, firstRow);
        lastRows = legacyDecoder.lastRows;
        return count;
    }

    private int decodeEarlierColumns(int partition, RecordCursor record, Vector[] columns, int firstRow) {
        if (predecessor == null) {
            predecessor = new RecordDecoder(
                    table.retainColumns(Objects.requireNonNull(addition).firstIndex()), history, legacy);
        }
        predecessor.decodeRecords(partition, record, 1, columns, firstRow);
        lastRows = predecessor.lastRows;
        int endRow = firstRow + getRowCount(0);
        for (int index = predecessor.columnCount; index < columnCount; index++) {
            columns[index].ensureCapacity(endRow);
            Arrays.fill(columns[index].useMarks(), firstRow, endRow, Vector.NULL);
        }
        return 1;
    }

    private int decodeAllColumns(int partition, RecordCursor record, int maxCount, Vector[] columns, int firstRow) {
        record.peekValues(values, maxCount);
        values.clearUnreadableValues(MAX_VALUE_BYTES);
        cursor = record;
        cursorPartition = partition;
        cursorIndex = 0;
        rows.decodeRows(values, columns, firstRow);
        record.rewind(cursorIndex);
        cursor = null;
        if (rowNumberIndex >= 0 || !computedColumns.isEmpty()) {
            completeRows(columns, firstRow);
        }
        return values.getCount();
    }

    /** Returns why the record at {@code index} of the last call is invalid, or null if it is valid. */
    public @Nullable String getProblem(int index) {
        return lastRows.getProblem(index);
    }

    /** Returns how many of the first {@code maxCount} records of the last call precede the first invalid one. */
    public int countValidRecords(int maxCount) {
        return lastRows.countValidValues(maxCount);
    }

    /** Returns the number of rows that the record at {@code index} of the last call occupies. */
    public int getRowCount(int index) {
        return lastRows.getRowCount(index);
    }

    /** Returns the mean size of the values that the last call considered. */
    public int getMeanValueBytes() {
        return values.computeMeanLength();
    }

    private void completeRows(Vector[] columns, int firstRow) {
        validRows.clear();
        recordIndexes.clear();
        for (int index = 0, row = firstRow; index < values.getCount(); row += getRowCount(index++)) {
            for (int element = 0; getProblem(index) == null && element < getRowCount(index); element++) {
                validRows.add(row + element);
                recordIndexes.add(index);
                if (rowNumberIndex >= 0) {
                    columns[rowNumberIndex].getWords()[row + element] = element + 1L;
                }
            }
        }
        for (ComputedColumn column : computedColumns) {
            column.computeRows(columns, validRows.elements(), validRows.size());
            for (int i = 0; i < validRows.size(); i++) {
                String problem = column.takeProblem(validRows.getInt(i));
                if (problem != null) {
                    rows.setProblem(recordIndexes.getInt(i), problem);
                }
            }
        }
    }

    /** Adds the METADATA columns to those of a record's value. */
    private final class MetadataParser implements RecordParser {
        private final RecordParser valueParser;

        MetadataParser(RecordParser valueParser) {
            this.valueParser = valueParser;
        }

        @Override
        public void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException {
            valueParser.parseRecord(source, start, end, row);
            readMetadata(rows.getParsedIndex(), row);
        }

        @Override
        public boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
            if (!valueParser.tryScanRecords(scan, expectsNewLayout)) {
                return false;
            }
            for (int index = 0; index < scan.getCount(); index++) {
                try {
                    readMetadata(index, scan.getRow(index));
                } catch (InvalidRecordException _) {
                    scan.failRecord(index);
                }
            }
            return true;
        }

        private void readMetadata(int index, int row) throws InvalidRecordException {
            RecordCursor record = Objects.requireNonNull(cursor);
            if (index < cursorIndex) {
                record.rewind(cursorIndex - index);
                cursorIndex = index;
            }
            for (; cursorIndex < index; cursorIndex++) {
                record.advance();
            }
            for (MetadataReader reader : metadata) {
                reader.readRecord(cursorPartition, record, row);
            }
        }
    }
}
