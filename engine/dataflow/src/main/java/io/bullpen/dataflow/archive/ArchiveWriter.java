package io.bullpen.dataflow.archive;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds source records to a dataflow's archive, and deletes those that no replay needs. One operation runs at a time.
 * After a failure the contents of the archive are unknown, and the caller opens another writer.
 */
public final class ArchiveWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);
    /** The uncompressed size at which copying stops, so that a partition that stays silent cannot fill the brokers. */
    private static final long MAX_BYTES = 8L << 30;

    private static final int FETCH_BYTES = 2 << 20;
    private static final int PARTITIONS_PER_FETCH = 16;
    private static final String SUMMARY_KEY = "summary";

    private final LogService log;
    private final ArchiveTopic topic;
    private final LogWriter writer;
    private final LogReader reader;
    private final Executor executor;
    private ArchiveSummary summary = ArchiveSummary.EMPTY;
    /** The blocks that are deleted next. They are a fixed set, so that a checkpoint passes them while others are added. */
    private @Nullable Prefix oldestBlocks;

    /** The blocks below the ends of {@code offsets}, by partition of the archive. */
    private record Prefix(ArchiveSummary summary, List<OffsetRange> offsets) {}

    private ArchiveWriter(LogService log, ArchiveTopic topic, LogWriter writer, Executor executor) {
        this.log = log;
        this.topic = topic;
        this.writer = writer;
        this.executor = executor;
        reader = log.openReader();
    }

    /** Fences the earlier writers of {@code topic}, whose name is their ID. Records are copied on {@code executor}. */
    public static CompletableFuture<ArchiveWriter> open(LogService log, ArchiveTopic topic, Executor executor) {
        return log.openWriter(topic.name())
                .thenCompose(writer -> new ArchiveWriter(log, topic, writer, executor).readSummary());
    }

    /**
     * Copies the next records of {@code partitions} that a replay from {@code checkpoint} needs. Returns true if another
     * call can copy more at once.
     */
    public CompletableFuture<Boolean> copyRecords(
            DataflowInput input, StreamEntry stream, List<Integer> partitions, ReplayMark checkpoint) {
        if (partitions.isEmpty() || summary.byteCount() >= MAX_BYTES) {
            return CompletableFuture.completedFuture(false);
        }
        return log.listOffsets(stream.table().topic()).thenCompose(retained -> {
            List<List<Integer>> groups = partitions.stream()
                    .filter(index -> index < retained.size()
                            && retained.get(index).contains(findNextOffset(input.toPartitionId(index), checkpoint)))
                    .gather(Gatherers.windowFixed(PARTITIONS_PER_FETCH))
                    .toList();
            CompletableFuture<Boolean> hasBacklog = CompletableFuture.completedFuture(false);
            for (List<Integer> group : groups) {
                hasBacklog = hasBacklog.thenCompose(
                        earlier -> copyGroup(input, stream, group, checkpoint).thenApply(latest -> earlier || latest));
            }
            return hasBacklog;
        });
    }

    /** Deletes the oldest blocks if a replay from {@code checkpoint}, which must be complete, needs none of them. */
    public CompletableFuture<?> deleteBlocksBelow(ReplayMark checkpoint) {
        Prefix prefix = oldestBlocks;
        if (prefix == null && summary.byteCount() > 0) {
            return log.listOffsets(topic.name()).thenAccept(offsets -> oldestBlocks = new Prefix(summary, offsets));
        }
        if (prefix == null || !prefix.summary().isBelow(checkpoint)) {
            return CompletableFuture.allOf();
        }
        oldestBlocks = null;
        var remainder =
                new ArchiveSummary(summary.byteCount() - prefix.summary().byteCount(), summary.endOffsets());
        // The commit fails if another writer has been opened, whose blocks could lie within the prefix.
        return commitBlocks(List.of(), remainder)
                .thenCompose(_ -> Futures.collectAll(IntStream.range(1, ArchiveTopic.PARTITION_COUNT)
                        .mapToObj(index -> log.deleteRecords(
                                new LogPartition(topic.name(), index),
                                prefix.offsets().get(index).end()))
                        .toList()));
    }

    @Override
    public void close() {
        reader.close();
        writer.close();
    }

    private CompletableFuture<ArchiveWriter> readSummary() {
        ByteWriter value = new ByteWriter();
        Consumer<RecordCursor> visitor = record -> {
            if (StoredFormat.ARCHIVE.decodeRecord(record, value)) {
                summary = ArchiveSummary.decodeSummary(value.toSlice());
                value.setLength(0);
            }
        };
        return PartitionScanner.scanAll(log, executor, topic.getSummaryPartition(), visitor)
                .thenApply(_ -> this)
                .exceptionallyCompose(failure -> {
                    close();
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private long findNextOffset(int partitionId, ReplayMark checkpoint) {
        return Math.max(checkpoint.getOffset(partitionId), summary.endOffsets().getOrDefault(partitionId, 0L));
    }

    private CompletableFuture<Boolean> copyGroup(
            DataflowInput input, StreamEntry stream, List<Integer> partitions, ReplayMark checkpoint) {
        List<PartitionFetch> requests = partitions.stream()
                .map(index -> new PartitionFetch(
                        new LogPartition(stream.table().topic(), index),
                        stream.topicId(),
                        findNextOffset(input.toPartitionId(index), checkpoint),
                        FETCH_BYTES / partitions.size(),
                        ReadPosition.UNKNOWN_EPOCH))
                .toList();
        return reader.fetch(requests, 0).thenComposeAsync(results -> commitFetched(input, requests, results), executor);
    }

    private CompletableFuture<Boolean> commitFetched(
            DataflowInput input, List<PartitionFetch> requests, List<FetchedRecords> results) {
        List<RecordChunk> blocks = new ArrayList<>();
        SortedMap<Integer, Long> endOffsets = new TreeMap<>(summary.endOffsets());
        long byteCount = summary.byteCount();
        boolean behind = false;
        for (int index = 0; index < requests.size(); index++) {
            PartitionFetch request = requests.get(index);
            FetchedRecords fetched = results.get(index);
            if (fetched.nextOffset() > request.offset()) {
                int partitionId = input.toPartitionId(request.partition().index());
                ByteSlice block = ArchiveBlock.encodeBlock(request.offset(), fetched);
                blocks.add(StoredFormat.ARCHIVE.encodeRecords(
                        topic.getBlockPartition(partitionId), Integer.toString(partitionId), block));
                endOffsets.put(partitionId, fetched.nextOffset());
                byteCount += block.length();
                behind |= fetched.nextOffset() < fetched.endOffset();
            }
        }
        CompletableFuture<Boolean> hasBacklog = CompletableFuture.completedFuture(behind);
        return blocks.isEmpty()
                ? hasBacklog
                : commitBlocks(blocks, new ArchiveSummary(byteCount, endOffsets))
                        .thenCompose(_ -> hasBacklog);
    }

    private CompletableFuture<Void> commitBlocks(List<RecordChunk> blocks, ArchiveSummary newSummary) {
        summary = newSummary;
        if (summary.byteCount() >= MAX_BYTES) {
            LOGGER.warn(
                    "{} is full, so retention can remove further records that wait; see SHOW WATERMARKS", topic.name());
        }
        LogPartition partition = topic.getSummaryPartition();
        List<RecordChunk> chunks = new ArrayList<>(blocks);
        chunks.add(StoredFormat.ARCHIVE.encodeRecords(partition, SUMMARY_KEY, summary.encodeSummary()));
        return writer.commit(chunks)
                .thenCompose(offsets -> log.deleteRecords(
                        partition,
                        Objects.requireNonNull(offsets.get(partition)).start()));
    }
}
