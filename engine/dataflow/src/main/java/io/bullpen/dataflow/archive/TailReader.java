package io.bullpen.dataflow.archive;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.environment.log.RemoteTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the partitions from which retention can remove a record at any moment after its arrival, because none of their
 * timestamps is recent. A fetch is always waiting at the broker, and its records stay in memory until a {@link StreamCopier}
 * takes them. So neither a commit nor a busy thread leaves a gap in which the broker could delete unread records.
 *
 * <p>A fetch returns with the first partition that has a record, and misses the others until it is repeated. So partitions that
 * have had an old record also get a fetch of their own. The results overlap, and the archive's readers accept that.
 *
 * <p>Any thread may call it. It continues on the thread that completes a fetch.
 */
public final class TailReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TailReader.class);
    private static final int FETCH_WAIT_MILLIS = 500;

    /** Each group of partitions has a connection and a thread. */
    private static final int MAX_GROUP_COUNT = 16;

    private static final int FETCH_BYTES = 2 << 20;
    private static final int MAX_DECOMPRESSED_BYTES = 8 << 20;

    /** Fetching pauses at this size, until the blocks are taken. */
    private static final int MAX_BUFFERED_BYTES = 16 << 20;

    private final LogService log;
    private final String topic;
    private final String topicId;
    private final List<Fetcher> fetchers = new ArrayList<>();
    private final Map<Integer, ReadPosition> positionsByPartition = new TreeMap<>();
    private final Set<Integer> releasedPartitions = new TreeSet<>();
    private final List<CopiedBlock> blocks = new ArrayList<>();
    private final Set<Integer> fetchedGroups = new TreeSet<>();
    private long bufferedBytes;
    private long minRecentMillis;

    public TailReader(LogService log, StreamEntry stream) {
        this.log = log;
        topic = stream.table().topic();
        topicId = stream.topicId();
        fetchers.add(new Fetcher(_ -> true));
    }

    /**
     * Follows the partitions of {@code starts}, from no earlier than their positions, and no others.
     *
     * @param newMinRecentMillis a record with at least this timestamp keeps itself and its successors for long enough
     */
    public synchronized void followPartitions(Map<Integer, ReadPosition> starts, long newMinRecentMillis) {
        minRecentMillis = newMinRecentMillis;
        positionsByPartition.keySet().retainAll(starts.keySet());
        starts.forEach((partition, start) -> {
            if (!releasedPartitions.contains(partition)) {
                positionsByPartition.merge(partition, start, ReadPosition::max);
            }
        });
        tryFetch();
    }

    /** Returns the partitions that are no longer followed since the last call, for a recent record or a truncation. */
    public synchronized Set<Integer> takeReleasedPartitions() {
        Set<Integer> released = Set.copyOf(releasedPartitions);
        releasedPartitions.clear();
        return released;
    }

    /** Returns true if the next records of {@code partition} come from this reader. */
    public synchronized boolean hasPartition(int partition) {
        return positionsByPartition.containsKey(partition)
                || blocks.stream().anyMatch(block -> block.getPartition() == partition);
    }

    public synchronized boolean hasBlocks() {
        return !blocks.isEmpty();
    }

    synchronized List<CopiedBlock> listBlocks() {
        return List.copyOf(blocks);
    }

    /** Removes the first {@code count} blocks, which the archive has. */
    synchronized void removeBlocks(int count) {
        blocks.subList(0, count).clear();
        bufferedBytes = blocks.stream().mapToLong(CopiedBlock::countBytes).sum();
        tryFetch();
    }

    @Override
    public synchronized void close() {
        positionsByPartition.clear();
        fetchers.forEach(fetcher -> fetcher.reader.close());
    }

    private void tryFetch() {
        if (bufferedBytes < MAX_BUFFERED_BYTES) {
            List.copyOf(fetchers).forEach(Fetcher::tryFetch);
        }
    }

    private final class Fetcher {
        private final LogReader reader = log.openPriorityReader();
        private final IntPredicate selector;
        private boolean fetching;

        Fetcher(IntPredicate selector) {
            this.selector = selector;
        }

        /** Retention does not wait for an open transaction, so this includes uncommitted records. */
        void tryFetch() {
            if (fetching) {
                return;
            }
            List<PartitionFetch> requests = new ArrayList<>();
            positionsByPartition.forEach((partition, position) -> {
                if (selector.test(partition)) {
                    requests.add(new PartitionFetch(
                                    new LogPartition(topic, partition),
                                    topicId,
                                    position.offset(),
                                    FETCH_BYTES / positionsByPartition.size(),
                                    position.leaderEpoch())
                            .withUncommitted());
                }
            });
            if (requests.isEmpty()) {
                return;
            }
            fetching = true;
            var _ = reader.fetch(requests, FETCH_WAIT_MILLIS)
                    .thenAccept(results -> addBlocks(requests, results))
                    .exceptionallyCompose(failure -> LogException.isDataMissing(failure)
                            ? log.listAvailableOffsets(topic)
                                    .thenAccept(retained -> skipRemovedRecords(requests, retained))
                            : CompletableFuture.failedFuture(failure))
                    .whenComplete((_, failure) -> finishFetch(this, requests, failure == null));
        }
    }

    private synchronized void addBlocks(List<PartitionFetch> requests, List<FetchedRecords> results) {
        for (int index = 0; index < requests.size(); index++) {
            PartitionFetch request = requests.get(index);
            FetchedRecords fetched = results.get(index);
            int partition = request.partition().index();
            ReadPosition position = positionsByPartition.get(partition);
            if (position == null || fetched.nextOffset() <= position.offset()) {
                continue;
            }
            CopiedBlock copied = CopiedBlock.copyRecords(request, fetched, MAX_DECOMPRESSED_BYTES / requests.size());
            if (startsWithRecentRecord(copied.block())) {
                releasePartition(partition);
            } else {
                int group = partition % MAX_GROUP_COUNT;
                if (fetchedGroups.add(group)) {
                    fetchers.add(new Fetcher(other -> other % MAX_GROUP_COUNT == group));
                }
                blocks.add(copied);
                bufferedBytes += copied.countBytes();
                var end = new ReadPosition(copied.block().offsets().end(), fetched.lastLeaderEpoch());
                positionsByPartition.merge(partition, end, ReadPosition::max);
            }
        }
    }

    /** Kafka dates a segment without timestamps by its last write. */
    private boolean startsWithRecentRecord(ArchiveBlock block) {
        RecordCursor record = block.openCursor(_ -> true, log::openEncodedBatch);
        return record.advance() && (record.getTimestampMillis() >= minRecentMillis || record.getTimestampMillis() < 0);
    }

    /** If retention has not caused the failure, a partition was truncated, which the {@link StreamCopier} handles. */
    private synchronized void skipRemovedRecords(List<PartitionFetch> requests, Map<Integer, OffsetRange> retained) {
        retained.forEach((partition, range) -> {
            ReadPosition position = positionsByPartition.get(partition);
            if (position != null && position.offset() < range.start()) {
                LOGGER.info(
                        "Retention has removed offsets {} to {} of {} before they were copied",
                        position.offset(),
                        range.start() - 1,
                        new LogPartition(RemoteTopic.extractName(topic), partition));
                positionsByPartition.put(partition, new ReadPosition(range.start(), ReadPosition.UNKNOWN_EPOCH));
            }
        });
        if (requests.stream()
                .noneMatch(request -> request.offset()
                        < retained.getOrDefault(request.partition().index(), new OffsetRange(0, 0))
                                .start())) {
            requests.forEach(request -> releasePartition(request.partition().index()));
        }
    }

    /** After a failure, the {@link StreamCopier} takes over, because it skips the partitions without a leader. */
    private synchronized void finishFetch(Fetcher fetcher, List<PartitionFetch> requests, boolean succeeded) {
        fetcher.fetching = false;
        if (!succeeded) {
            requests.forEach(request -> releasePartition(request.partition().index()));
        }
        tryFetch();
    }

    private void releasePartition(int partition) {
        positionsByPartition.remove(partition);
        releasedPartitions.add(partition);
    }
}
