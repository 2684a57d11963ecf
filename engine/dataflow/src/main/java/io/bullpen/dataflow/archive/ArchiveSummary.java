package io.bullpen.dataflow.archive;

import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What an archive holds. It is committed with the blocks that it describes, as varints.
 *
 * <pre>
 * | -1 | byte count | (source partition, {@link ArchivedPartition})* |
 * | byte count | (source partition, end offset)* |     in format version 2
 * </pre>
 *
 * @param partitions by the partition IDs of {@link io.bullpen.catalog.DataflowInput}
 */
record ArchiveSummary(long byteCount, SortedMap<Integer, ArchivedPartition> partitions) {
    static final ArchiveSummary EMPTY = new ArchiveSummary(0, Collections.emptySortedMap());

    private static final int LAYOUT_MARKER = -1;
    private static final int FETCH_BYTES = 1 << 20;

    /** Returns a summary that includes every transaction whose commit returned before this call. */
    static CompletableFuture<ArchiveSummary> readSummary(LogService log, LogReader reader, ArchiveTopic topic) {
        List<ArchiveSummary> summaries = new ArrayList<>(List.of(EMPTY));
        ByteWriter value = new ByteWriter();
        Consumer<RecordCursor> visitor = record -> {
            if (StoredFormat.ARCHIVE.decodeRecord(record, value)) {
                summaries.add(decodeSummary(value.toSlice()));
                value.setLength(0);
            }
        };
        LogPartition partition = topic.getSummaryPartition();
        return log.listOffsets(topic.name())
                .thenCompose(offsets -> PartitionScanner.scanRange(
                                reader, Runnable::run, partition, offsets.get(partition.index()), FETCH_BYTES, visitor)
                        .thenApply(_ -> summaries.getLast())
                        // The deletion of a superseded summary can overtake the scan.
                        .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                                ? readSummary(log, reader, topic)
                                : CompletableFuture.failedFuture(failure)));
    }

    static ArchiveSummary decodeSummary(ByteSlice bytes) {
        ByteReader source = new ByteReader(bytes);
        long first = source.readVarint();
        ArchiveSummary summary =
                new ArchiveSummary(first == LAYOUT_MARKER ? source.readVarint() : first, new TreeMap<>());
        while (source.getRemaining() > 0) {
            summary.partitions.put(
                    source.readVarintAsInt(),
                    first == LAYOUT_MARKER
                            ? ArchivedPartition.decodePartition(source)
                            : new ArchivedPartition(
                                    0,
                                    new ReadPosition(source.readVarint(), ReadPosition.UNKNOWN_EPOCH),
                                    0,
                                    List.of()));
        }
        return summary;
    }

    ByteSlice encodeSummary() {
        ByteWriter target = new ByteWriter();
        target.writeVarint(LAYOUT_MARKER);
        target.writeVarint(byteCount);
        partitions.forEach((partitionId, partition) -> {
            target.writeVarint(partitionId);
            partition.encodePartition(target);
        });
        return target.toSlice();
    }

    ArchivedPartition getPartition(int partitionId) {
        return partitions.getOrDefault(partitionId, ArchivedPartition.EMPTY);
    }

    /** Returns true if a replay from {@code checkpoint} needs none of the blocks. */
    boolean isBelow(ReplayMark checkpoint) {
        return partitions.entrySet().stream()
                .allMatch(entry -> entry.getValue().end().offset() <= checkpoint.getOffset(entry.getKey()));
    }
}
