package io.bullpen.cluster.source;

import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.environment.log.TopicDescription;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which offsets of a source topic its retention, by time or by size, is about to remove. */
final class RetentionMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionMonitor.class);

    /** A record is expiring for the second half of {@code retention.ms}, but at most for this time. */
    private static final long MAX_MARGIN_MILLIS = 600_000;

    private static final int MAX_POLL_MILLIS = 10_000;
    private static final int POLLS_PER_MARGIN = 20;
    private static final int SAMPLES_PER_MARGIN = 4;
    private static final int MAX_LISTING_COUNT = 2000;
    private static final int SIZE_SAMPLE_BYTES = 16 << 10;

    private final LogService log;
    private final Scope term;
    private final String topic;
    private final Deque<Listing> listings = new ArrayDeque<>();
    private final Map<Integer, PartitionSize> sizesByPartition = new HashMap<>();
    private @Nullable LogReader reader;
    private long retentionMillis = -1;
    private long retentionBytes = -1;
    /** By partition, the first offset whose timestamp is not expiring. Kafka deletes no record before its predecessors. */
    private final Map<Integer, Long> recentOffsets = new HashMap<>();
    /** The ends of the offsets that are expiring by the time since they were listed, which does not depend on this node's wall clock. */
    private final Map<Integer, Long> agedOffsets = new HashMap<>();

    private long nextPollMillis = Long.MIN_VALUE;

    private record Listing(long elapsedMillis, Map<Integer, OffsetRange> offsets) {}

    RetentionMonitor(LogService log, Scope term, String topic) {
        this.log = log;
        this.term = new Scope(term, term::fail);
        this.topic = topic;
    }

    /** Returns the offset below which the records of {@code partition} are expiring. */
    long findExpiringEnd(int partition) {
        return LongStream.of(
                        recentOffsets.getOrDefault(partition, 0L),
                        agedOffsets.getOrDefault(partition, 0L),
                        retentionBytes < 0 ? 0 : getSize(partition).findOffsetBefore(retentionBytes / 2))
                .reduce(0, Math::max);
    }

    void pollIfDue() {
        if (term.getElapsedMillis() < nextPollMillis) {
            return;
        }
        nextPollMillis = Long.MAX_VALUE;
        term.whenDone(
                log.describeTopic(topic)
                        .thenComposeAsync(
                                found -> found.map(this::pollOffsets).orElseGet(CompletableFuture::allOf), term),
                _ -> deferNextPoll(
                        retentionBytes < 0 ? Math.min(getMarginMillis() / POLLS_PER_MARGIN, MAX_POLL_MILLIS) : 0),
                failure -> {
                    LOGGER.debug("Cannot check the retention of {}", RemoteTopic.extractName(topic), failure);
                    deferNextPoll(0);
                });
    }

    @Override
    public void close() {
        term.close();
    }

    private void deferNextPoll(long delayMillis) {
        nextPollMillis = term.getElapsedMillis() + log.getPollDelayMillis(delayMillis);
    }

    /** Returns how long before its removal by age a record counts as expiring. */
    long getMarginMillis() {
        return retentionMillis < 0 ? MAX_MARGIN_MILLIS : Math.min(retentionMillis / 2, MAX_MARGIN_MILLIS);
    }

    private CompletableFuture<Void> pollOffsets(TopicDescription description) {
        retentionMillis = description.retentionMillis();
        retentionBytes = description.retentionBytes();
        if (retentionMillis < 0 && retentionBytes < 0) {
            return CompletableFuture.allOf();
        }
        return log.listAvailableOffsets(topic)
                .thenComposeAsync(
                        retained -> CompletableFuture.allOf(measureAges(retained), measureSizes(retained)), term);
    }

    private CompletableFuture<Void> measureAges(Map<Integer, OffsetRange> retained) {
        if (retentionMillis < 0) {
            return CompletableFuture.allOf();
        }
        long nowMillis = term.getElapsedMillis();
        long ageMillis = retentionMillis - getMarginMillis();
        long intervalMillis = Math.max(getMarginMillis() / SAMPLES_PER_MARGIN, ageMillis / MAX_LISTING_COUNT);
        if (listings.isEmpty() || nowMillis - listings.getLast().elapsedMillis() >= intervalMillis) {
            listings.addLast(new Listing(nowMillis, retained));
        }
        while (!listings.isEmpty() && nowMillis - listings.getFirst().elapsedMillis() >= ageMillis) {
            listings.removeFirst().offsets().forEach((index, range) -> agedOffsets.put(index, range.end()));
        }
        return log.findAvailableOffsets(topic, term.getEpochMillis() - ageMillis)
                .thenAcceptAsync(
                        found -> retained.forEach((index, range) ->
                                recentOffsets.put(index, Math.min(found.getOrDefault(index, 0L), range.end()))),
                        term);
    }

    /** Takes the first batches that each partition has received since the last poll as typical of all of them. */
    private CompletableFuture<Void> measureSizes(Map<Integer, OffsetRange> retained) {
        List<PartitionFetch> requests = new ArrayList<>();
        retained.forEach((index, range) -> {
            OffsetRange added = getSize(index).findUnmeasuredOffsets(range);
            if (retentionBytes >= 0 && added.start() < added.end()) {
                requests.add(new PartitionFetch(new LogPartition(topic, index), null, added.start(), SIZE_SAMPLE_BYTES)
                        .withUncommitted());
            }
        });
        if (requests.isEmpty()) {
            return CompletableFuture.allOf();
        }
        if (reader == null) {
            reader = log.openReader();
            term.addCloseAction(reader::close);
        }
        return reader.fetch(requests, 0).thenAcceptAsync(results -> addSizes(requests, results, retained), term);
    }

    private void addSizes(
            List<PartitionFetch> requests, List<FetchedRecords> results, Map<Integer, OffsetRange> retained) {
        for (int index = 0; index < requests.size(); index++) {
            FetchedRecords fetched = results.get(index);
            int partition = requests.get(index).partition().index();
            if (!fetched.batches().isEmpty()) {
                long offsetCount = fetched.nextOffset()
                        - fetched.batches().getFirst().offsets().start();
                getSize(partition)
                        .addOffsets(
                                new OffsetRange(
                                        requests.get(index).offset(),
                                        Objects.requireNonNull(retained.get(partition))
                                                .end()),
                                (double) fetched.countStoredBytes() / offsetCount,
                                retentionBytes);
            }
        }
    }

    private PartitionSize getSize(int partition) {
        return sizesByPartition.computeIfAbsent(partition, _ -> new PartitionSize());
    }
}
