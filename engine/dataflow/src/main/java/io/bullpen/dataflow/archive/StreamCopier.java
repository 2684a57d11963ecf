package io.bullpen.dataflow.archive;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies records of one of a dataflow's streams to an {@link ArchiveWriter}. It waits for no other stream's topic. */
public record StreamCopier(
        LogService log,
        LogReader reader,
        ArchiveWriter writer,
        Executor executor,
        DataflowInput input,
        StreamEntry stream) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamCopier.class);
    private static final int FETCH_BYTES = 2 << 20;
    private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;
    private static final int PARTITIONS_PER_FETCH = 16;

    /** The records of {@code partition} from {@code start} on are needed, and those below {@code endOffset} are due. */
    public record CopyRange(int partition, ReadPosition start, long endOffset) {}

    /** Copies the next records of {@code ranges}. Returns true if another call can copy more at once. */
    public CompletableFuture<Boolean> copyRecords(List<CopyRange> ranges) {
        List<CopyRange> pending = ranges.stream().filter(this::isPending).toList();
        if (pending.isEmpty() || writer.isFull()) {
            return CompletableFuture.completedFuture(false);
        }
        return log.listAvailableOffsets(stream.table().topic()).thenCompose(retained -> {
            List<Request> requests = pending.stream()
                    .filter(range -> retained.containsKey(range.partition()))
                    .map(range -> createRequest(
                            range,
                            Objects.requireNonNull(retained.get(range.partition()))
                                    .start(),
                            pending.size()))
                    .filter(request -> request.fetch().offset()
                            != Objects.requireNonNull(retained.get(request.getIndex()))
                                    .end())
                    .toList();
            return copyGroups(requests, PARTITIONS_PER_FETCH);
        });
    }

    /** Commits the blocks of {@code tail} that the archive lacks, and that have records from {@code starts} on. */
    public CompletableFuture<Void> copyTail(TailReader tail, List<ReadPosition> starts) {
        List<CopiedBlock> blocks = writer.isFull() ? List.of() : tail.listBlocks();
        List<CopiedBlock> needed = blocks.stream()
                .filter(copied -> copied.block().offsets().end()
                        > Math.max(
                                starts.get(copied.getPartition()).offset(),
                                getArchived(copied.getPartition()).end().offset()))
                .toList();
        return (needed.isEmpty() ? CompletableFuture.allOf() : writer.addBlocks(input, needed))
                .thenRun(() -> tail.removeBlocks(blocks.size()));
    }

    private record Request(PartitionFetch fetch, long endOffset) {
        int getIndex() {
            return fetch.partition().index();
        }
    }

    /** Readers wait at a copied record until the marker of its transaction is copied too. */
    private boolean isPending(CopyRange range) {
        ArchivedPartition archived = getArchived(range.partition());
        long copiedOffset = archived.end().offset();
        return Math.max(range.start().offset(), copiedOffset) < range.endOffset()
                || archived.findUndecidedOffset(range.start().offset()) < copiedOffset;
    }

    /** A running reader can be beyond offsets that are lost, and its next checkpoint needs their successors. */
    private Request createRequest(CopyRange range, long firstRetainedOffset, int partitionCount) {
        ReadPosition next = ReadPosition.max(
                ReadPosition.max(getArchived(range.partition()).end(), range.start()),
                new ReadPosition(firstRetainedOffset, ReadPosition.UNKNOWN_EPOCH));
        return new Request(
                new PartitionFetch(
                        new LogPartition(stream.table().topic(), range.partition()),
                        stream.topicId(),
                        next.offset(),
                        FETCH_BYTES / Math.min(partitionCount, PARTITIONS_PER_FETCH),
                        next.leaderEpoch()),
                range.endOffset());
    }

    private CompletableFuture<Boolean> copyGroups(List<Request> requests, int groupSize) {
        CompletableFuture<Boolean> hasBacklog = CompletableFuture.completedFuture(false);
        for (List<Request> group :
                requests.stream().gather(Gatherers.windowFixed(groupSize)).toList()) {
            hasBacklog = hasBacklog.thenCompose(earlier -> copyGroup(group).thenApply(latest -> earlier || latest));
        }
        return hasBacklog;
    }

    private CompletableFuture<Boolean> copyGroup(List<Request> group) {
        CompletableFuture<List<FetchedRecords>> fetch =
                reader.fetch(group.stream().map(Request::fetch).toList(), 0);
        return fetch.thenComposeAsync(results -> commitFetched(group, results), executor)
                .exceptionallyCompose(failure -> fetch.isCompletedExceptionally() && LogException.isDataMissing(failure)
                        ? recoverFetch(group)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Boolean> commitFetched(List<Request> group, List<FetchedRecords> results) {
        List<CopiedBlock> blocks = new ArrayList<>();
        List<Request> blocked = new ArrayList<>();
        boolean behind = false;
        for (int index = 0; index < group.size(); index++) {
            Request request = group.get(index);
            PartitionFetch fetch = request.fetch();
            FetchedRecords fetched = results.get(index);
            long dueOffset = Math.min(request.endOffset(), fetched.endOffset());
            if (fetched.nextOffset() > fetch.offset()) {
                CopiedBlock copied = CopiedBlock.copyRecords(fetch, fetched, MAX_DECOMPRESSED_BYTES / group.size());
                blocks.add(copied);
                behind |= copied.block().offsets().end() < fetched.endOffset();
            } else if (fetch.offset() < dueOffset && !fetch.includesUncommitted()) {
                // Retention does not wait for the open transaction that hides these records.
                blocked.add(new Request(fetch.withUncommitted(), request.endOffset()));
            }
        }
        boolean hasBacklog = behind;
        return (blocks.isEmpty() ? CompletableFuture.allOf() : writer.addBlocks(input, blocks))
                .thenCompose(_ -> copyGroups(blocked, PARTITIONS_PER_FETCH))
                .thenApply(hasBlockedBacklog -> hasBacklog || hasBlockedBacklog);
    }

    /** A damaged partition does not keep the others of its {@code group} from being copied. */
    private CompletableFuture<Boolean> recoverFetch(List<Request> group) {
        return group.size() > 1
                ? copyGroups(group, 1)
                : discardIfTruncated(group.getFirst().fetch().partition());
    }

    /** The source cannot tell where a truncation began once that offset has expired, so all copies are discarded. */
    private CompletableFuture<Boolean> discardIfTruncated(LogPartition partition) {
        ReadPosition end = getArchived(partition.index()).end();
        if (end.offset() == 0) {
            return CompletableFuture.completedFuture(false);
        }
        return FallbackReader.confirmRetained(
                        log, reader, List.of(PartitionFetch.createProbe(partition, stream.topicId(), end)))
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> {
                    if (!LogException.isDataMissing(failure)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    LOGGER.warn(
                            "Partition {} of table {} was truncated below offset {}; discarding its archived records",
                            partition.index(),
                            input.table(),
                            end.offset());
                    return writer.discardBlocks(input.toPartitionId(partition.index()))
                            .thenApply(_ -> true);
                });
    }

    private ArchivedPartition getArchived(int partition) {
        return writer.getPartition(input.toPartitionId(partition));
    }
}
