package io.bullpen.lifecycle.feed;

import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.lifecycle.feed.ValueLayout.RowChange;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SchemaHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The net effect on a reference table of the first records in one offset range of each partition. */
public final class FeedBatch {
    private static final int MAX_OFFSET_COUNT = 16_000;
    private static final int MAX_REJECTION_LENGTH = 1000;

    private final ReferenceTable table;
    private final ReferenceFeed feed;
    private final ValueLayout layout;
    private final StreamEntry stream;
    private final Vector[] vectors;
    private final List<DecodedRecord> records = new ArrayList<>();

    /** By primary key, the last row, or null if it is deleted. */
    private final Map<List<Object>, @Nullable List<@Nullable Object>> rowsByKey = new LinkedHashMap<>();

    private SchemaHistory schemas;
    private List<Long> offsets = List.of();
    private List<Long> checkedEnds = List.of();
    private boolean isComplete;
    private boolean keysDiffer;
    private int rejectedCount;
    private @Nullable String lastRejection;

    /** A tombstone has neither a {@code change} nor a {@code problem}. */
    private record DecodedRecord(
            int partition,
            long offset,
            byte @Nullable [] key,
            @Nullable RowChange change,
            @Nullable String problem) {}

    private FeedBatch(ReferenceTable table, ReferenceFeed feed, int partitionCount) {
        this.table = table;
        this.feed = feed;
        layout = new ValueLayout(table, feed.source());
        schemas = feed.schemas();
        stream = new StreamEntry(layout.getStream(), feed.progress().topicId(), partitionCount, List.of(), Map.of())
                .withSchemaHistory(schemas);
        vectors = TopicScanner.createColumns(stream);
        keysDiffer = feed.progress().keysDiffer();
        lastRejection = feed.progress().lastRejection();
    }

    public static CompletableFuture<FeedBatch> readBatch(
            LogService log, Executor executor, ReferenceTable table, ReferenceFeed feed, List<OffsetRange> ranges) {
        var batch = new FeedBatch(table, feed, ranges.size());
        long unreadCount =
                ranges.stream().filter(range -> range.start() < range.end()).count();
        long offsetCount = Math.ceilDiv(MAX_OFFSET_COUNT, Math.max(1, unreadCount));
        List<OffsetRange> limited = ranges.stream()
                .map(range -> new OffsetRange(range.start(), Math.min(range.end(), range.start() + offsetCount)))
                .toList();
        return TopicScanner.scanRanges(log, executor, batch.stream, limited, batch.vectors, batch::addRecord)
                .thenCompose(reached -> {
                    batch.offsets = reached;
                    batch.isComplete = IntStream.range(0, ranges.size())
                            .allMatch(index ->
                                    reached.get(index) == ranges.get(index).end());
                    return batch.resolveKeySchemas(log);
                })
                .thenApplyAsync(_ -> batch.applyRecords(), executor);
    }

    public Map<List<Object>, @Nullable List<@Nullable Object>> getRowsByKey() {
        return rowsByKey;
    }

    /** Returns true if the batch has reached the end of every range. */
    public boolean isComplete() {
        return isComplete;
    }

    public int getRecordCount() {
        return records.size();
    }

    public int getRejectedCount() {
        return rejectedCount;
    }

    public ReferenceFeed.Progress getProgress() {
        ReferenceFeed.Progress previous = feed.progress();
        return new ReferenceFeed.Progress(
                previous.topicId(),
                offsets,
                previous.loaded() || isComplete,
                keysDiffer,
                previous.rejectedCount() + rejectedCount,
                lastRejection,
                null);
    }

    public SchemaHistory getAddedSchemas() {
        var added = new TreeMap<>(schemas.schemas());
        added.keySet().removeAll(feed.schemas().schemas().keySet());
        return SchemaHistory.ofLookups(added, List.of(), List.of());
    }

    /** Returns the offsets below which this batch makes up for the tombstones that compaction has removed. */
    List<Long> getCheckedEnds() {
        return checkedEnds;
    }

    void setCheckedEnds(List<Long> offsetsByPartition) {
        checkedEnds = offsetsByPartition;
    }

    StreamEntry getStream() {
        return stream;
    }

    private void addRecord(
            int partition, RecordCursor record, RecordClassifier.Kind kind, RecordClassifier classifier) {
        schemas = classifier.getHistory();
        RowChange change = null;
        String problem = null;
        if (kind == RecordClassifier.Kind.ROW) {
            try {
                change = layout.readChange(vectors);
            } catch (InvalidChangeException failure) {
                problem = failure.getMessage();
            }
        } else if (record.getValueLength() >= 0) {
            problem = classifier.getDetail();
        }
        ByteSlice key = record.getKey();
        records.add(new DecodedRecord(
                partition, record.getOffset(), key == null ? null : key.copyBytes(), change, problem));
    }

    private CompletableFuture<Void> resolveKeySchemas(LogService log) {
        SortedSet<Integer> ids = new TreeSet<>();
        for (DecodedRecord record : records) {
            int id = record.key() == null ? -1 : KeyDecoder.readSchemaId(feed.source(), record.key());
            if (id >= 0 && !schemas.schemas().containsKey(id)) {
                ids.add(id);
            }
        }
        return ids.isEmpty()
                ? CompletableFuture.allOf()
                : new RegistryClient(
                                log.getRegistryTransport(),
                                feed.source(),
                                feed.source().format())
                        .resolveSchemas(schemas, ids, 0, 0)
                        .thenAccept(found -> schemas = schemas.plus(found));
    }

    private FeedBatch applyRecords() {
        var keys = new KeyDecoder(table, feed.source(), schemas.withoutOffsets());
        for (DecodedRecord record : records) {
            if (record.problem() != null) {
                rejectRecord(record, record.problem());
            } else if (record.change() == null) {
                applyTombstone(record, keys);
            } else {
                applyChange(record.change(), record.key(), keys);
            }
        }
        return this;
    }

    private void applyChange(RowChange change, byte @Nullable [] recordKey, KeyDecoder keys) {
        if (change.deletedKey() != null) {
            rowsByKey.put(change.deletedKey(), null);
        }
        if (change.row() != null) {
            List<Object> key = table.extractKey(change.row());
            rowsByKey.put(key, change.row());
            keysDiffer = keysDiffer
                    || (recordKey != null && !keys.decodeKey(recordKey).equals(Optional.of(key)));
        }
    }

    private void applyTombstone(DecodedRecord record, KeyDecoder keys) {
        Optional<List<Object>> key = record.key() == null ? Optional.empty() : keys.decodeKey(record.key());
        if (keysDiffer) {
            rejectRecord(record, "the tombstone identifies no row, because the topic's keys are not the primary key");
        } else if (key.isEmpty()) {
            rejectRecord(record, "the key of the tombstone is not a primary key");
        } else {
            rowsByKey.put(key.get(), null);
        }
    }

    private void rejectRecord(DecodedRecord record, String problem) {
        rejectedCount++;
        lastRejection = "partition %d, offset %d (%s)"
                .formatted(
                        record.partition(),
                        record.offset(),
                        problem.substring(0, Math.min(problem.length(), MAX_REJECTION_LENGTH)));
    }
}
