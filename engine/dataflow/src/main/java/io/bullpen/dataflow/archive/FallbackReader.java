package io.bullpen.dataflow.archive;

import io.bullpen.catalog.DataflowInput;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads one source topic, and takes the offsets that retention has removed from a dataflow's archive. */
public final class FallbackReader implements LogReader {
    private final LogService log;
    private final ArchiveTopic archive;
    private final DataflowInput input;
    private final LogReader reader;
    private final Map<Integer, BlockScanner> scannersByPartition = new HashMap<>();
    private Listing listing = new Listing(List.of(), List.of());

    /** The offsets of both topics after the last fetch that missed records. */
    private record Listing(List<OffsetRange> source, List<OffsetRange> archive) {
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
     * Fails if the source was truncated below one of {@code positions}. It omits those that retention has removed, for
     * which neither the source nor the archive needs to have a record.
     */
    public CompletableFuture<Void> confirmPositions(List<PartitionFetch> positions) {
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
                        .filter(Predicate.not(new Listing(source, List.of())::isRemoved))
                        .toList();
                return retained.equals(positions) ? attempt : confirmPositions(retained);
            });
        });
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
            if (listing.isRemoved(request)) {
                return findBlock(request).thenApply(block -> buildResults(requests, request, block));
            }
            scannersByPartition.remove(request.partition().index());
        }
        return reader.fetch(requests, maxWaitMillis);
    }

    /** Reports {@code fetchFailure} unless retention caused it and the archive exists. */
    private CompletableFuture<List<FetchedRecords>> listAndFetch(
            List<PartitionFetch> requests, Throwable fetchFailure) {
        // A record is copied before retention removes it, so the archive is listed last.
        return log.listOffsets(requests.getFirst().partition().topic())
                .thenCompose(source -> log.listOffsets(archive.name()).thenApply(copies -> new Listing(source, copies)))
                .exceptionallyCompose(failure ->
                        CompletableFuture.failedFuture(LogException.isDataMissing(failure) ? fetchFailure : failure))
                .thenCompose(latest -> {
                    listing = latest;
                    scannersByPartition.clear();
                    return requests.stream().anyMatch(listing::isRemoved)
                            ? fetchListed(requests, 0)
                            : CompletableFuture.failedFuture(fetchFailure);
                });
    }

    /** The deletion of blocks that no replay needs can overtake a scan. That is no reason to stop for good. */
    private CompletableFuture<Optional<ArchiveBlock>> findBlock(PartitionFetch request) {
        return scannersByPartition
                .computeIfAbsent(
                        request.partition().index(),
                        index -> new BlockScanner(reader, archive, listing.archive(), input.toPartitionId(index)))
                .findBlock(request.offset())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        LogException.isDataMissing(failure)
                                ? new LogException(
                                        LogException.Reason.UNAVAILABLE,
                                        archive.name() + " was shortened during a scan",
                                        failure)
                                : failure));
    }

    /** Answers {@code archived} alone, which bounds a fetch to one block. The other requests get no records. */
    private List<FetchedRecords> buildResults(
            List<PartitionFetch> requests, PartitionFetch archived, Optional<ArchiveBlock> found) {
        ArchiveBlock block = found.orElseThrow(() -> new LogException(
                LogException.Reason.DATA_MISSING, "retention has removed " + archived.describeOffset(), null));
        return requests.stream()
                .map(request -> {
                    ArchiveBlock records =
                            request.equals(archived) ? block : ArchiveBlock.createEmpty(request.offset());
                    return new FetchedRecords(
                            records.openCursor(request.offset()),
                            records.offsets().end(),
                            listing.source().get(request.partition().index()).end(),
                            records.leaderEpoch());
                })
                .toList();
    }
}
