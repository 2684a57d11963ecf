package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.PathStep;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the records of the catalog partition, and decodes one pass over them. A transaction's key is its version. A
 * {@link CatalogChange.TakeSnapshot} is followed by the whole catalog, which only a reader that has missed deleted
 * records decodes. Large reference tables lie between the two as {@link SnapshotRows}, in separate Kafka transactions,
 * and count only if the catalog follows them.
 */
final class CatalogCodec {
    static final Json JSON = Json.forStoredData(
            CatalogChange.class,
            DataflowChange.class,
            LogicalNode.class,
            Definition.class,
            Expression.class,
            ColumnSource.class,
            PathStep.class);
    private static final String SNAPSHOT_KEY = "snapshot";
    private static final String SNAPSHOT_ROWS_KEY = "snapshot-rows";
    private static final long MIN_SNAPSHOT_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();
    private static final long NO_OFFSET = -1;

    private ByteWriter partialValue = new ByteWriter();
    private long lastTransactionOffset = NO_OFFSET;

    /** The offsets that must contain a snapshot, while this reader lacks the records before them. */
    private @Nullable OffsetRange snapshotSearch;

    /** The JSON of the parts of a snapshot. It is decoded with the schemas of the catalog that follows. */
    private final Queue<ByteSlice> snapshotParts = new ArrayDeque<>();

    private long snapshotRowBytes;
    private long truncationOffset;
    private long snapshotBytes;
    private long transactionBytes;
    private long firstTransactionMillis;

    static RecordChunk encodeTransaction(LogPartition partition, CatalogLog.Transaction transaction) {
        return encodeValue(partition, Long.toString(transaction.version()), transaction);
    }

    /** Lazily encodes {@code transaction}, which follows {@code previous}, and any snapshot that it takes. */
    static Iterator<RecordChunk> encodeChunks(
            LogPartition partition, CatalogLog.Transaction transaction, Catalog previous) {
        RecordChunk chunk = encodeTransaction(partition, transaction);
        if (!transaction.changes().equals(List.of(new CatalogChange.TakeSnapshot()))) {
            return List.of(chunk).iterator();
        }
        Catalog snapshot = previous.apply(transaction.changes());
        SnapshotRows parts = new SnapshotRows(snapshot);
        SnapshotRows.Part first = parts.next();
        if (!parts.hasNext()) {
            return List.of(concatenateChunks(chunk, encodeValue(partition, SNAPSHOT_KEY, snapshot)))
                    .iterator();
        }
        Stream<RecordChunk> rows = Stream.iterate(first, Objects::nonNull, _ -> parts.hasNext() ? parts.next() : null)
                .map(part -> encodeValue(partition, SNAPSHOT_ROWS_KEY, part));
        RecordChunk last = encodeValue(partition, SNAPSHOT_KEY, snapshot.withReferenceChanges(_ -> List.of()));
        return Stream.concat(Stream.concat(Stream.of(chunk), rows), Stream.of(last))
                .iterator();
    }

    private static RecordChunk encodeValue(LogPartition partition, String key, Object value) {
        return StoredFormat.CATALOG.encodeRecords(partition, key, JSON.encodeValue(value));
    }

    private static RecordChunk concatenateChunks(RecordChunk first, RecordChunk second) {
        ByteWriter records = new ByteWriter();
        for (ByteSlice part : List.of(first.records(), second.records())) {
            records.writeBytes(part.array(), part.offset(), part.length());
        }
        return new RecordChunk(first.partition(), records.toSlice());
    }

    /** Continues at the start of {@code retained}, after records that were deleted unread. */
    void skipToSnapshot(OffsetRange retained) {
        snapshotSearch = retained;
        lastTransactionOffset = NO_OFFSET;
        partialValue.setLength(0);
    }

    /** Returns true if the catalog reflects all records below {@code nextOffset}, and fails if it never can. */
    boolean checkComplete(long nextOffset) {
        if (snapshotSearch != null && nextOffset >= snapshotSearch.end()) {
            throw refuseTopic("no snapshot follows its first offset, " + snapshotSearch.start());
        }
        return snapshotSearch == null;
    }

    /** Returns the catalog after {@code record}. {@code current} may already include it. */
    Catalog applyRecord(Catalog current, RecordCursor record) {
        ByteSlice key = record.getKey();
        return switch (key == null ? "" : key.decodeUtf8()) {
            case SNAPSHOT_KEY -> applySnapshotRecord(current, record);
            case SNAPSHOT_ROWS_KEY -> {
                addSnapshotRows(record);
                yield current;
            }
            default -> applyTransactionRecord(current, record);
        };
    }

    /** A snapshot waits for as many bytes of transactions as the last one had, so snapshots at most double the writes. */
    boolean isSnapshotDue(long epochMillis) {
        return transactionBytes > snapshotBytes && epochMillis - firstTransactionMillis >= MIN_SNAPSHOT_INTERVAL_MILLIS;
    }

    long getTruncationOffset() {
        return truncationOffset;
    }

    static Catalog applyTransaction(Catalog current, CatalogLog.Transaction transaction) {
        if (transaction.version() > current.version() + 1) {
            throw refuseTopic("version %d follows version %d".formatted(transaction.version(), current.version()));
        }
        return transaction.version() > current.version() ? current.apply(transaction.changes()) : current;
    }

    private Catalog applyTransactionRecord(Catalog current, RecordCursor record) {
        lastTransactionOffset = record.getOffset();
        // Discards the rows of a snapshot that its writer did not complete.
        snapshotParts.clear();
        snapshotRowBytes = 0;
        if (transactionBytes == 0) {
            firstTransactionMillis = record.getTimestampMillis();
        }
        transactionBytes += record.getValueLength();
        return snapshotSearch == null && StoredFormat.CATALOG.decodeRecord(record, partialValue)
                ? applyTransaction(current, takeValue(CatalogLog.Transaction.class))
                : current;
    }

    private void addSnapshotRows(RecordCursor record) {
        snapshotRowBytes += record.getValueLength();
        if (snapshotSearch != null
                && lastTransactionOffset != NO_OFFSET
                && StoredFormat.CATALOG.decodeRecord(record, partialValue)) {
            snapshotParts.add(ByteSlice.of(partialValue.toSlice().copyBytes()));
            partialValue.setLength(0);
        }
    }

    private Catalog applySnapshotRecord(Catalog current, RecordCursor record) {
        // After a crash, a broker's first offset can fall back to the start of a segment, inside an older snapshot.
        if (lastTransactionOffset == NO_OFFSET) {
            return current;
        }
        if (truncationOffset < lastTransactionOffset) {
            truncationOffset = lastTransactionOffset;
            snapshotBytes = snapshotRowBytes;
            transactionBytes = 0;
        }
        snapshotBytes += record.getValueLength();
        if (snapshotSearch == null || !StoredFormat.CATALOG.decodeRecord(record, partialValue)) {
            return current;
        }
        snapshotSearch = null;
        Catalog snapshot = SnapshotRows.restoreRows(
                takeValue(Catalog.class),
                Stream.generate(snapshotParts::remove)
                        .limit(snapshotParts.size())
                        .map(json -> JSON.decodeValue(json, SnapshotRows.Part.class))
                        .iterator());
        return snapshot.version() > current.version() ? snapshot : current;
    }

    private <T> T takeValue(Class<T> type) {
        ByteSlice value = partialValue.toSlice();
        partialValue = new ByteWriter();
        return JSON.decodeValue(value, type);
    }

    private static QueryException refuseTopic(String evidence) {
        return new QueryException(SqlState.DATA_CORRUPTED, "the catalog topic has lost records: " + evidence);
    }
}
