package io.bullpen.dataflow.archive;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Reads one source topic, and takes the offsets that retention has removed from a dataflow's archive. */
public final class FallbackReader implements LogReader {
    private final LogService log;
    private final ArchiveTopic archive;
    private final DataflowInput input;
    private final LogReader reader;
    private final Map<Integer, BlockScanner> scannersByPartition = new HashMap<>();
    /** How far earlier generations have read. */
    private final Map<Integer, PartitionFetch> positionsByPartition = new HashMap<>();

    private Listing listing = new Listing(List.of(), ArchiveSummary.EMPTY, List.of());

    /** The contents of both topics after the last fetch that missed records. */
    private record Listing(List<OffsetRange> source, ArchiveSummary summary, List<OffsetRange> archive) {
        boolean isRemoved(PartitionFetch request) {
            int index = request.partition().index();
            return index < source.size() && request.offset() < source.get(index).start();
        }
    }

    public FallbackReader(LogService log, ArchiveTopic archive, DataflowInput input) {
        this.log = log;
        this.archive = archive;
        this.input = input;
        reader = log.openReader();
    }

    @Override
    public CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis) {
        return fetchListed(requests, maxWaitMillis)
                .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                        ? listAndFetch(requests, failure)
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Fails if the source was truncated below one of {@code positions}. Those that retention has removed are
     * compared with the archive before it is read.
     */
    public CompletableFuture<Void> confirmPositions(List<PartitionFetch> positions) {
        positions.forEach(
                position -> positionsByPartition.put(position.partition().index(), position));
        return confirmRetained(log, reader, positions);
    }

    /** Fails if the source was truncated below one of those {@code positions} that retention has kept. */
    static CompletableFuture<Void> confirmRetained(LogService log, LogReader reader, List<PartitionFetch> positions) {
        if (positions.isEmpty()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> attempt = CompletableFuture.allOf(reader.fetch(positions, 0));
        return attempt.exceptionallyCompose(failure -> {
            if (!LogException.isDataMissing(failure)) {
                return attempt;
            }
            return log.listOffsets(positions.getFirst().partition().topic()).thenCompose(source -> {
                List<PartitionFetch> retained = positions.stream()
                        .filter(Predicate.not(new Listing(source, ArchiveSummary.EMPTY, List.of())::isRemoved))
                        .toList();
                return retained.equals(positions) ? attempt : confirmRetained(log, reader, retained);
            });
        });
    }

    @Override
    public CompletableFuture<Integer> countPartitions(String topic) {
        return reader.countPartitions(topic);
    }

    @Override
    public boolean isThrottled() {
        return reader.isThrottled();
    }

    @Override
    public void close() {
        reader.close();
    }

    private CompletableFuture<List<FetchedRecords>> fetchListed(List<PartitionFetch> requests, int maxWaitMillis) {
        for (PartitionFetch request : requests) {
            if (!listing.isRemoved(request)) {
                scannersByPartition.remove(request.partition().index());
            } else if (!awaitsMarker(request)) {
                return findBlock(request)
                        .thenApply(
                                block -> buildResults(requests, List.of(request), List.of(readBlock(request, block))));
            }
        }
        List<PartitionFetch> retained =
                requests.stream().filter(Predicate.not(listing::isRemoved)).toList();
        if (retained.size() == requests.size()) {
            return reader.fetch(requests, maxWaitMillis);
        }
        return updateListing(requests)
                .thenCompose(_ -> retained.isEmpty()
                        ? awaitSummary(maxWaitMillis).thenApply(_ -> List.<FetchedRecords>of())
                        : reader.fetch(retained, maxWaitMillis))
                .thenApply(results -> buildResults(requests, retained, results));
    }

    /** Returns true if the requested record is in a transaction whose marker can still be copied. */
    private boolean awaitsMarker(PartitionFetch request) {
        ArchivedPartition archived = getArchived(request);
        return archived.findUndecidedOffset(request.offset()) == request.offset()
                && archived.end().offset() >= getSourceOffsets(request).start();
    }

    /** Only paces the listings, of which the next one reports any failure. */
    private CompletableFuture<?> awaitSummary(int maxWaitMillis) {
        LogPartition partition = archive.getSummaryPartition();
        long endOffset = listing.archive().get(partition.index()).end();
        return reader.fetch(List.of(new PartitionFetch(partition, null, endOffset, 1)), maxWaitMillis)
                .exceptionally(_ -> List.of());
    }

    /** A record is copied before retention removes it, and its block before its summary, so they are listed in reverse. */
    private CompletableFuture<Void> updateListing(List<PartitionFetch> requests) {
        return log.listOffsets(requests.getFirst().partition().topic())
                .thenCompose(source -> ArchiveSummary.readSummary(log, reader, archive)
                        .thenCompose(summary -> log.listOffsets(archive.name()).thenAccept(copies -> {
                            listing = new Listing(source, summary, copies);
                            scannersByPartition.clear();
                        })));
    }

    /** Reports {@code fetchFailure} unless retention caused it and the archive exists. */
    private CompletableFuture<List<FetchedRecords>> listAndFetch(
            List<PartitionFetch> requests, Throwable fetchFailure) {
        long removedCount = requests.stream().filter(listing::isRemoved).count();
        return updateListing(requests)
                .exceptionallyCompose(failure ->
                        CompletableFuture.failedFuture(LogException.isDataMissing(failure) ? fetchFailure : failure))
                .thenCompose(_ -> {
                    long newCount = requests.stream().filter(listing::isRemoved).count();
                    if (newCount > removedCount) {
                        return fetch(requests, 0);
                    }
                    return newCount > 0 ? fetchListed(requests, 0) : CompletableFuture.failedFuture(fetchFailure);
                });
    }

    private CompletableFuture<Optional<ArchiveBlock>> findBlock(PartitionFetch request) {
        ArchivedPartition archived = getArchived(request);
        if (request.offset() < archived.startOffset()
                || archived.findUndecidedOffset(request.offset()) <= request.offset()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        BlockScanner scanner = scannersByPartition.get(request.partition().index());
        return (scanner == null ? openScanner(request, archived) : CompletableFuture.completedFuture(scanner))
                .thenCompose(opened -> scanTo(opened, request.offset()));
    }

    /** Fails if a truncation separates the copies from the source, or from the records that were read earlier. */
    private CompletableFuture<BlockScanner> openScanner(PartitionFetch request, ArchivedPartition archived) {
        int index = request.partition().index();
        var scanner = new BlockScanner(
                reader, archive, listing.archive(), input.toPartitionId(index), archived.firstBlockOffset());
        PartitionFetch inherited = positionsByPartition.getOrDefault(index, request);
        PartitionFetch furthest = inherited.offset() >= request.offset() ? inherited : request;
        return confirmRetained(
                        log,
                        reader,
                        List.of(PartitionFetch.createProbe(request.partition(), request.topicId(), archived.end())))
                .thenCompose(_ -> scanTo(scanner, furthest.offset() - 1))
                .thenApply(last -> {
                    if (furthest.lastLeaderEpoch() != ReadPosition.UNKNOWN_EPOCH
                            && last.filter(block -> block.leaderEpoch() != furthest.lastLeaderEpoch())
                                    .isPresent()) {
                        throw new LogException(
                                LogException.Reason.DATA_MISSING,
                                "truncation has replaced records below " + furthest.describeOffset(),
                                null);
                    }
                    scannersByPartition.put(index, scanner);
                    return scanner;
                });
    }

    /** The deletion of blocks that no replay needs can overtake a scan. That is no reason to stop for good. */
    private CompletableFuture<Optional<ArchiveBlock>> scanTo(BlockScanner scanner, long offset) {
        return scanner.findBlock(offset)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        LogException.isDataMissing(failure)
                                ? new LogException(
                                        LogException.Reason.UNAVAILABLE,
                                        archive.name() + " was shortened during a scan",
                                        failure)
                                : failure));
    }

    private FetchedRecords readBlock(PartitionFetch request, Optional<ArchiveBlock> found) {
        ArchiveBlock block = found.orElseThrow(() -> new LogException(
                LogException.Reason.DATA_MISSING, "retention has removed " + request.describeOffset(), null));
        ArchivedPartition archived = getArchived(request);
        var offsets = new OffsetRange(
                request.offset(), Math.min(block.offsets().end(), archived.findUndecidedOffset(request.offset())));
        List<OffsetRange> aborted = archived.listAbortedRanges(offsets);
        return toResult(
                request,
                block,
                offsets.end(),
                offset -> offsets.contains(offset)
                        && (aborted.isEmpty() || aborted.stream().noneMatch(range -> range.contains(offset))));
    }

    /** Gives no records to the {@code requests} that are not {@code answered}, which bounds a fetch to one block. */
    private List<FetchedRecords> buildResults(
            List<PartitionFetch> requests, List<PartitionFetch> answered, List<FetchedRecords> answers) {
        return requests.stream()
                .map(request -> answered.contains(request)
                        ? answers.get(answered.indexOf(request))
                        : createEmptyResult(
                                request.offset(), getSourceOffsets(request).end()))
                .toList();
    }

    /** Returns a result without records for a fetch from {@code offset}. */
    public static FetchedRecords createEmptyResult(long offset, long endOffset) {
        ArchiveBlock block = ArchiveBlock.createEmpty(offset);
        return new FetchedRecords(
                block.openCursor(_ -> false, _ -> {
                    throw new IllegalStateException("an empty block has no batch");
                }),
                offset,
                endOffset,
                block.leaderEpoch(),
                List.of());
    }

    private FetchedRecords toResult(PartitionFetch request, ArchiveBlock block, long nextOffset, LongPredicate filter) {
        return new FetchedRecords(
                block.openCursor(filter, log::openEncodedBatch),
                nextOffset,
                getSourceOffsets(request).end(),
                block.leaderEpoch(),
                List.of());
    }

    private OffsetRange getSourceOffsets(PartitionFetch request) {
        return listing.source().get(request.partition().index());
    }

    private ArchivedPartition getArchived(PartitionFetch request) {
        return listing.summary()
                .getPartition(input.toPartitionId(request.partition().index()));
    }
}
