package io.bullpen.dataflow.archive;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds source records to a dataflow's archive, and deletes those that no replay needs. Any thread may call it, and its
 * operations run in order. Once it {@link #hasFailed}, the contents of the archive are unknown, and the caller opens another writer.
 */
public final class ArchiveWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);
    /** The uncompressed size at which copying stops, so that a partition that stays silent cannot fill the brokers. */
    private static final long MAX_BYTES = 8L << 30;

    private static final String SUMMARY_KEY = "summary";

    private final LogService log;
    private final ArchiveTopic topic;
    private final LogWriter writer;
    private final Executor executor;
    private volatile ArchiveSummary summary = ArchiveSummary.EMPTY;
    private CompletableFuture<Void> lastOperation = CompletableFuture.allOf();
    /** The blocks that are deleted next. They are a fixed set, so that a checkpoint passes them while others are added. */
    private @Nullable Prefix oldestBlocks;

    /** The blocks below the ends of {@code offsets}, by partition of the archive. */
    private record Prefix(ArchiveSummary summary, List<OffsetRange> offsets) {}

    private ArchiveWriter(LogService log, ArchiveTopic topic, LogWriter writer, Executor executor) {
        this.log = log;
        this.topic = topic;
        this.writer = writer;
        this.executor = executor;
    }

    /** Fences the earlier writers of {@code topic}, whose name is their ID. Operations start on {@code executor}. */
    public static CompletableFuture<ArchiveWriter> open(LogService log, ArchiveTopic topic, Executor executor) {
        return log.fenceWriters(List.of(topic.name()), List.of(topic.name()))
                .thenCompose(_ -> log.openWriter(topic.name()))
                .thenCompose(writer -> new ArchiveWriter(log, topic, writer, executor).readSummary());
    }

    /** Returns the uncompressed size of the blocks. */
    public long getByteCount() {
        return summary.byteCount();
    }

    public synchronized boolean hasFailed() {
        return lastOperation.isCompletedExceptionally();
    }

    /** Deletes the oldest blocks if a replay from {@code checkpoint}, which must be complete, needs none of them. */
    public CompletableFuture<Void> deleteBlocksBelow(ReplayMark checkpoint) {
        return enqueueOperation(() -> deleteOldestBlocks(checkpoint));
    }

    boolean isFull() {
        return summary.byteCount() >= MAX_BYTES;
    }

    ArchivedPartition getPartition(int partitionId) {
        return summary.getPartition(partitionId);
    }

    /** Commits {@code blocks} of {@code input}, which are in offset order within each partition. */
    CompletableFuture<Void> addBlocks(DataflowInput input, List<CopiedBlock> blocks) {
        return enqueueOperation(() -> {
            List<RecordChunk> chunks = new ArrayList<>();
            long byteCount = summary.byteCount();
            SortedMap<Integer, ArchivedPartition> partitions = new TreeMap<>(summary.partitions());
            for (CopiedBlock copied : blocks) {
                int id = input.toPartitionId(copied.getPartition());
                ByteSlice bytes = copied.block().encodeBlock();
                chunks.add(
                        StoredFormat.ARCHIVE.encodeRecords(topic.getBlockPartition(id), Integer.toString(id), bytes));
                byteCount += bytes.length();
                partitions.put(
                        id,
                        partitions
                                .getOrDefault(id, ArchivedPartition.EMPTY)
                                .withBlock(copied.request(), copied.fetched()));
            }
            return commitBlocks(chunks, new ArchiveSummary(byteCount, partitions));
        });
    }

    /** Makes readers ignore the existing blocks of a source partition, whose offsets can then be copied again. */
    CompletableFuture<Void> discardBlocks(int partitionId) {
        return enqueueOperation(() -> log.listOffsets(topic.name()).thenCompose(offsets -> {
            oldestBlocks = null;
            SortedMap<Integer, ArchivedPartition> partitions = new TreeMap<>(summary.partitions());
            partitions.put(
                    partitionId,
                    ArchivedPartition.createEmpty(
                            offsets.get(topic.getBlockPartition(partitionId).index())
                                    .end()));
            return commitBlocks(List.of(), new ArchiveSummary(summary.byteCount(), partitions));
        }));
    }

    private synchronized CompletableFuture<Void> enqueueOperation(Supplier<CompletableFuture<Void>> operation) {
        lastOperation = lastOperation.thenComposeAsync(_ -> operation.get(), executor);
        return lastOperation;
    }

    private CompletableFuture<Void> deleteOldestBlocks(ReplayMark checkpoint) {
        Prefix prefix = oldestBlocks;
        if (prefix == null && summary.byteCount() > 0) {
            return log.listOffsets(topic.name()).thenAccept(offsets -> oldestBlocks = new Prefix(summary, offsets));
        }
        if (prefix == null || !prefix.summary().isBelow(checkpoint)) {
            return CompletableFuture.allOf();
        }
        oldestBlocks = null;
        SortedMap<Integer, ArchivedPartition> partitions = new TreeMap<>(summary.partitions());
        partitions.replaceAll((id, partition) -> partition.withoutOffsetsBelow(
                prefix.summary().getPartition(id).end().offset()));
        var remainder =
                new ArchiveSummary(summary.byteCount() - prefix.summary().byteCount(), partitions);
        // The commit fails if another writer has been opened, whose blocks could lie within the prefix.
        return commitBlocks(List.of(), remainder)
                .thenCompose(_ -> CompletableFuture.allOf(IntStream.range(1, ArchiveTopic.PARTITION_COUNT)
                        .mapToObj(index -> log.deleteRecords(
                                new LogPartition(topic.name(), index),
                                prefix.offsets().get(index).end()))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public void close() {
        writer.close();
    }

    private CompletableFuture<ArchiveWriter> readSummary() {
        LogReader reader = log.openPriorityReader();
        return ArchiveSummary.readSummary(log, reader, topic)
                .whenComplete((_, _) -> reader.close())
                .thenApply(stored -> {
                    summary = stored;
                    return this;
                })
                .exceptionallyCompose(failure -> {
                    close();
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private CompletableFuture<Void> commitBlocks(List<RecordChunk> blocks, ArchiveSummary newSummary) {
        summary = newSummary;
        if (isFull()) {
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
