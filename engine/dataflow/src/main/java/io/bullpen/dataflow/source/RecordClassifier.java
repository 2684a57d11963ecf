package io.bullpen.dataflow.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.RecordDecoder;
import io.bullpen.formats.confluent.ConfluentFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decodes source records and applies every rule that does not depend on the partition's watermark. */
public final class RecordClassifier {
    public static final String HEARTBEAT_HEADER = RecordCursor.HEARTBEAT_HEADER;
    public static final int MAX_VALUE_BYTES = RecordDecoder.MAX_VALUE_BYTES;
    /** Up to this size of a record or of its strings, the mean size of some records may stand for each of them. */
    static final int MAX_ORDINARY_BYTES = 2048;

    /** Bounds the size of a status. A record without a prefix can start with the byte 0, and then names an arbitrary ID. */
    private static final int MAX_REQUESTED_SCHEMAS = 2048;

    private static final long NANOS_PER_MILLI = 1_000_000;

    private final StreamTable table;

    private final int timeColumnIndex;
    private final @Nullable SourcePartitioning partitioning;
    private final boolean usesLogTimestamp;
    private final boolean usesRegistry;
    private final boolean hasArrays;
    private final long maxFutureSkewNanos;
    private final long[] timestampsMillis = new long[RecordValues.CAPACITY];
    private SchemaHistory history;
    private RecordDecoder decoder;
    /** By partition, the end of the records that may have named a schema before it was registered, and so decode but are rejected. */
    private Int2LongMap lateSchemaEnds = Int2LongMaps.EMPTY_MAP;

    private int maxOrdinaryBytes = MAX_ORDINARY_BYTES;
    private int nextIndex;
    private int rowCount;
    private long minTimeNanos;
    private long timeNanos;
    private long timeCapNanos = Long.MAX_VALUE;
    private String detail = "";

    /** What a record is. Only {@link PartitionWatermark} finds it late, early or undecided. The last three kinds are rejected. */
    public enum Kind {
        ROW,
        HEARTBEAT,
        LATE,
        /** It is a {@code ROW} or a heartbeat that is ahead of its arrival. It raises no watermark until it has a clock lead. */
        EARLY,
        /** It is too far ahead of the local clock, and the catalog has no arrival bound for it yet. */
        UNDECIDED,
        /** It names a writer schema about which the {@link SchemaHistory} says nothing yet. */
        UNKNOWN_SCHEMA,
        INVALID_RECORD,
        WRONG_PARTITION,
        FUTURE_TIMESTAMP;

        /** Returns the {@code reason} of a rejected record. */
        public String toReason() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    public RecordClassifier(StreamEntry stream) {
        table = stream.table();
        history = stream.schemaHistory();
        decoder = new RecordDecoder(table, history);
        timeColumnIndex = table.timeColumnIndex();
        partitioning = table.partitioning();
        hasArrays = table.hasArrays();
        usesRegistry = table.format().usesRegistry();
        setHistory(history);
        usesLogTimestamp = table.maxFutureSkewNanos() != null;
        maxFutureSkewNanos = Objects.requireNonNullElse(table.maxFutureSkewNanos(), 0L);
    }

    public SchemaHistory getHistory() {
        return history;
    }

    /** Applies to the records that are decoded from now on. */
    public void setHistory(SchemaHistory newHistory) {
        if (!newHistory.schemas().keySet().equals(history.schemas().keySet())
                || !Objects.equals(newHistory.lenientEndOffsets(), history.lenientEndOffsets())
                || !Objects.equals(newHistory.legacyEndOffsets(), history.legacyEndOffsets())) {
            decoder = new RecordDecoder(table, newHistory);
        }
        history = newHistory;
        lateSchemaEnds = new Int2LongOpenHashMap(history.computeLateSchemaEnds());
    }

    /** All undecided schema IDs of some consecutive records, which end at {@code endOffset}. */
    public record UnknownSchemas(SortedSet<Integer> ids, long endOffset) {}

    /** Returns the unknown schema IDs of the cursor's current record and some successors, past which it moves the cursor. */
    public UnknownSchemas collectUnknownSchemaIds(int partition, RecordCursor record) {
        SortedSet<Integer> ids = new TreeSet<>();
        long endOffset;
        do {
            endOffset = record.getOffset() + 1;
            int id = readSchemaId(record);
            if (id >= 0 && !history.isDecided(id, partition, record.getOffset())) {
                ids.add(id);
            }
        } while (ids.size() < MAX_REQUESTED_SCHEMAS && record.advance());
        return new UnknownSchemas(ids, endOffset);
    }

    public static int readSchemaId(RecordCursor record) {
        int start = record.getValueOffset();
        return ConfluentFormat.readSchemaId(record.getValueArray(), start, start + record.getValueLength());
    }

    /** Classifies the cursor's current record, and decodes its value into {@code row} of {@code columns}. */
    public Kind classifyRecord(int partition, RecordCursor record, Vector[] columns, int row) {
        decodeRecords(partition, record, 1, columns, row);
        return classifyDecodedRecord(partition, record, columns, row);
    }

    /**
     * Decodes the cursor's current record and some of its successors, at most {@code maxCount} in all, into the rows from
     * {@code firstRow} on. Returns their number.
     */
    public int decodeRecords(int partition, RecordCursor record, int maxCount, Vector[] columns, int firstRow) {
        nextIndex = 0;
        return decoder.decodeRecords(partition, record, maxCount, columns, firstRow);
    }

    /** Classifies the cursor's current record, which is the next of the last {@link #decodeRecords} and starts in {@code row}. */
    public Kind classifyDecodedRecord(int partition, RecordCursor record, Vector[] columns, int row) {
        int index = nextIndex++;
        rowCount = decoder.getRowCount(index);
        if (record.getValueLength() < 0) {
            return classifyHeartbeat(partition, record);
        }
        if (record.getValueLength() > MAX_VALUE_BYTES) {
            return rejectRecord(
                    Kind.INVALID_RECORD,
                    "the value has %d bytes; the limit is %d".formatted(record.getValueLength(), MAX_VALUE_BYTES));
        }
        String problem = decoder.getProblem(index);
        if (usesRegistry && (problem != null || mayHaveLateSchema(partition, record))) {
            int id = readSchemaId(record);
            if (history.isMissing(id, partition, record.getOffset())) {
                return rejectRecord(Kind.INVALID_RECORD, "schema " + id + " was not in the registry");
            }
            if (id >= 0 && !history.schemas().containsKey(id)) {
                return Kind.UNKNOWN_SCHEMA;
            }
        }
        if (problem != null) {
            return rejectRecord(Kind.INVALID_RECORD, problem);
        }
        Kind kind = checkRow(partition, columns, row);
        timeNanos = columns[timeColumnIndex].getWords()[row];
        minTimeNanos = timeNanos;
        if (rowCount > 1) {
            kind = checkAllRows(partition, columns, row);
        }
        return kind == Kind.ROW ? checkLogTimestamp(partition, record, kind) : kind;
    }

    /**
     * Counts the leading decoded records, up to {@code maxCount}, of which each is a small {@code ROW} of one row, whose
     * time is not capped and whose offset follows its predecessor's. Leaves the cursor where it was.
     */
    public int countOrdinaryRecords(int partition, RecordCursor record, Vector[] columns, int firstRow, int maxCount) {
        int validCount = hasArrays || mayHaveLateSchema(partition, record)
                ? 0
                : countValidRows(partition, columns, firstRow, maxCount);
        long[] times = columns[timeColumnIndex].getWords();
        maxOrdinaryBytes = RowChunk.sumMaxLengths(columns) <= MAX_ORDINARY_BYTES ? MAX_VALUE_BYTES : MAX_ORDINARY_BYTES;
        int count = record.peekConsecutiveRecords(validCount, maxOrdinaryBytes, timestampsMillis);
        long maxLeadNanos = Math.min(maxFutureSkewNanos, NANOS_PER_MILLI);
        for (int index = 0; usesLogTimestamp && index < count; index++) {
            if (times[firstRow + index] > toLogNanos(timestampsMillis[index]) + maxLeadNanos
                    && !lacksTimestamp(partition, record.getOffset() + index, timestampsMillis[index])) {
                return index;
            }
        }
        return count;
    }

    /** Estimates the mean size of the ordinary values of the last {@link #decodeRecords}. */
    public int getMeanValueBytes() {
        return Math.min(decoder.getMeanValueBytes(), maxOrdinaryBytes);
    }

    /** Excludes the next {@code count} decoded records from {@link #classifyDecodedRecord}. */
    public void skipRecords(int count) {
        nextIndex += count;
    }

    /** Returns the number of rows that the last record occupies. */
    public int getRowCount() {
        return rowCount;
    }

    /** Returns the lowest event time among the rows of the last record. */
    long getMinTimeNanos() {
        return minTimeNanos;
    }

    /** Returns the highest event time among the rows of the last record, or the watermark that the last heartbeat declares. */
    public long getTimeNanos() {
        return timeNanos;
    }

    /** Returns the largest event time by which the last row or heartbeat may advance the watermark. */
    public long getTimeCapNanos() {
        return timeCapNanos;
    }

    /** Returns the time that the last row or heartbeat, as given by {@code kind}, counts as. The watermark follows it by the lateness. */
    public long computeCappedNanos(Kind kind) {
        return Math.min(addSaturated(timeNanos, kind == Kind.ROW ? 0 : table.latenessNanos()), timeCapNanos);
    }

    /** Returns why the last record was rejected. */
    public String getDetail() {
        return detail;
    }

    private boolean mayHaveLateSchema(int partition, RecordCursor record) {
        return record.getOffset() < lateSchemaEnds.get(partition);
    }

    private int countValidRows(int partition, Vector[] columns, int firstRow, int maxCount) {
        int validCount = decoder.countValidRecords(maxCount);
        if (validCount == 0
                || (partitioning == null && columns[timeColumnIndex].arePresent(firstRow, firstRow + validCount))) {
            return validCount;
        }
        int count = 0;
        while (count < validCount && checkRow(partition, columns, firstRow + count) == Kind.ROW) {
            count++;
        }
        return count;
    }

    private Kind checkRow(int partition, Vector[] columns, int row) {
        if (columns[timeColumnIndex].getMark(row) != Vector.PRESENT) {
            return rejectRecord(Kind.INVALID_RECORD, "the event time is NULL");
        }
        if (partitioning != null
                && partitioning.computePartition(columns[partitioning.columnIndex()], row) != partition) {
            return rejectRecord(
                    Kind.WRONG_PARTITION, "the 'partitioned-by' column does not hash to partition " + partition);
        }
        return Kind.ROW;
    }

    private Kind checkAllRows(int partition, Vector[] columns, int firstRow) {
        Kind kind = Kind.ROW;
        for (int row = firstRow; row < firstRow + rowCount && kind != Kind.INVALID_RECORD; row++) {
            Kind rowKind = checkRow(partition, columns, row);
            kind = rowKind == Kind.ROW ? kind : rowKind;
            timeNanos = Math.max(timeNanos, columns[timeColumnIndex].getWords()[row]);
            minTimeNanos = Math.min(minTimeNanos, columns[timeColumnIndex].getWords()[row]);
        }
        return kind;
    }

    private Kind classifyHeartbeat(int partition, RecordCursor record) {
        ByteSlice header = record.findHeader(HEARTBEAT_HEADER);
        if (header == null) {
            return rejectRecord(
                    Kind.INVALID_RECORD, "the value is null and there is no " + HEARTBEAT_HEADER + " header");
        }
        try {
            timeNanos = Duration.between(Instant.EPOCH, Instant.parse(header.decodeUtf8()))
                    .toNanos();
        } catch (DateTimeException | ArithmeticException _) {
            return rejectRecord(
                    Kind.INVALID_RECORD, "the " + HEARTBEAT_HEADER + " header is not an ISO-8601 timestamp");
        }
        return checkLogTimestamp(partition, record, Kind.HEARTBEAT);
    }

    private Kind checkLogTimestamp(int partition, RecordCursor record, Kind kind) {
        timeCapNanos = Long.MAX_VALUE;
        if (!usesLogTimestamp || lacksTimestamp(partition, record.getOffset(), record.getTimestampMillis())) {
            return kind;
        }
        long logNanos = toLogNanos(record.getTimestampMillis());
        if (timeNanos > logNanos && timeNanos - maxFutureSkewNanos > logNanos) {
            return rejectRecord(
                    Kind.FUTURE_TIMESTAMP,
                    "the time is more than 'max-future-skew' after the record's timestamp "
                            + Instant.ofEpochMilli(record.getTimestampMillis()));
        }
        timeCapNanos = logNanos + NANOS_PER_MILLI;
        return kind;
    }

    private boolean lacksTimestamp(int partition, long offset, long timestampMillis) {
        return !RecordCursor.isTimestampSet(timestampMillis) && !history.requiresTimestamp(partition, offset);
    }

    private static long toLogNanos(long timestampMillis) {
        return Math.clamp(timestampMillis, -1, Long.MAX_VALUE / NANOS_PER_MILLI - 1) * NANOS_PER_MILLI;
    }

    Kind rejectRecord(Kind kind, String problem) {
        detail = problem;
        return kind;
    }
}
