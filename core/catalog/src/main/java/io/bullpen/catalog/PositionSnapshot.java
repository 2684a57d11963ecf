package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest record of each key of a position topic.
 *
 * <p>The leader shortens that topic by committing copies of these records, and then deleting everything that it has
 * read. A task may commit between the read and the copy, so a copy counts only for a key without an original. Kafka's
 * compaction would instead leave every transaction marker for a recovery to read, or remove markers that an offline
 * replica still needs.
 */
public final class PositionSnapshot {
    private static final String COPY_PREFIX = "copy/";

    private final LogPartition partition;
    private final SortedMap<String, StoredValue> valuesByKey = new TreeMap<>();
    private final long endOffset;
    private boolean hasCopies;

    private record StoredValue(long offset, ByteSlice bytes, boolean original) {}

    PositionSnapshot(LogPartition partition, long endOffset) {
        this.endOffset = endOffset;
        this.partition = partition;
    }

    /** Includes every transaction whose commit returned before the call. */
    public static CompletableFuture<PositionSnapshot> readSnapshot(LogService log, LogPartition partition) {
        return readSnapshot(log, partition, null);
    }

    /**
     * With a {@code topicId}, fails with a {@link QueryException} if the topic is missing, has been created again, or has lost
     * records to anything but the leader. A recovery would otherwise repeat the output that those describe.
     */
    public static CompletableFuture<PositionSnapshot> readSnapshot(
            LogService log, LogPartition partition, @Nullable String topicId) {
        return log.listOffsets(partition.topic())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        topicId != null && LogException.isDataMissing(failure)
                                ? createLossError(partition, "has been deleted")
                                : failure))
                .thenCompose(offsets -> readRange(log, partition, offsets.getFirst(), topicId)
                        .thenCombine(checkTopicId(log, partition, topicId), (snapshot, _) -> snapshot));
    }

    public long getEndOffset() {
        return endOffset;
    }

    public int getKeyCount() {
        return valuesByKey.size();
    }

    /** Returns the keys by dataflow ID. */
    public SortedMap<Integer, List<String>> listKeys() {
        return valuesByKey.keySet().stream()
                .filter(key -> key.matches("\\d{1,9}/.*"))
                .collect(Collectors.groupingBy(
                        key -> Integer.valueOf(key.substring(0, key.indexOf('/'))), TreeMap::new, Collectors.toList()));
    }

    /** Returns the records that replace those below the end offset, for all dataflows but {@code omittedIds}. */
    public RecordChunk encodeCopies(Set<Integer> omittedIds) {
        SortedMap<Integer, List<String>> keysByDataflow = listKeys();
        keysByDataflow.keySet().removeAll(omittedIds);
        ByteWriter records = new ByteWriter();
        keysByDataflow.values().stream()
                .flatMap(List::stream)
                .forEach(key -> EncodedRecords.appendRecord(
                        records,
                        ByteSlice.ofUtf8(COPY_PREFIX + key),
                        getValue(key).bytes()));
        return new RecordChunk(partition, records.toSlice());
    }

    /** Returns the payloads of a dataflow's records, or throws if one is corrupt or has a newer format. */
    List<ByteSlice> decodePayloads(int dataflowId) {
        List<ByteSlice> payloads = new ArrayList<>();
        for (String key : listKeys().getOrDefault(dataflowId, List.of())) {
            ByteWriter payload = new ByteWriter();
            StoredFormat.POSITION.decodeValue(
                    getValue(key).offset(), getValue(key).bytes(), payload);
            payloads.add(payload.toSlice());
        }
        return payloads;
    }

    private static CompletableFuture<Void> checkTopicId(
            LogService log, LogPartition partition, @Nullable String topicId) {
        if (topicId == null) {
            return CompletableFuture.allOf();
        }
        return log.awaitTopic(partition.topic()).thenAccept(description -> {
            if (description.filter(found -> found.id().equals(topicId)).isEmpty()) {
                throw createLossError(partition, "has been deleted");
            }
        });
    }

    private static CompletableFuture<PositionSnapshot> readRange(
            LogService log, LogPartition partition, OffsetRange range, @Nullable String topicId) {
        PositionSnapshot snapshot = new PositionSnapshot(partition, range.end());
        return PartitionScanner.scanRange(log, Runnable::run, partition, range, snapshot::addRecord)
                .thenApply(_ -> {
                    if (topicId != null && range.start() > 0 && !snapshot.hasCopies) {
                        throw createLossError(partition, "has lost its records below offset " + range.start());
                    }
                    return snapshot;
                })
                // A deletion can overtake the scan.
                .exceptionallyCompose(failure -> log.listOffsets(partition.topic())
                        .thenCompose(offsets -> offsets.getFirst().start() > range.start()
                                ? readRange(log, partition, offsets.getFirst(), topicId)
                                : CompletableFuture.failedFuture(failure)));
    }

    private static QueryException createLossError(LogPartition partition, String loss) {
        return new QueryException(
                SqlState.DATA_CORRUPTED, "the position topic \"%s\" %s".formatted(partition.topic(), loss));
    }

    void addRecord(RecordCursor record) {
        String key =
                Objects.requireNonNullElse(record.getKey(), ByteSlice.EMPTY).decodeUtf8();
        byte[] bytes =
                Objects.requireNonNullElse(record.getValue(), ByteSlice.EMPTY).copyBytes();
        boolean original = !key.startsWith(COPY_PREFIX);
        hasCopies |= !original;
        valuesByKey.merge(
                original ? key : key.substring(COPY_PREFIX.length()),
                new StoredValue(record.getOffset(), ByteSlice.of(bytes), original),
                (earlier, later) -> earlier.original() && !later.original() ? earlier : later);
    }

    private StoredValue getValue(String key) {
        return Objects.requireNonNull(valuesByKey.get(key));
    }
}
