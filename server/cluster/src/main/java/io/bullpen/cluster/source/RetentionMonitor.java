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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which offsets of a source topic its retention, by time or by size, is about to remove. */
final class RetentionMonitor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetentionMonitor.class);

    /** A record is expiring for the second half of {@code retention.ms}, but at most for this time. */
    private static final long MAX_MARGIN_MILLIS = 600_000;

    private static final int MIN_POLL_MILLIS = 900;
    private static final int MAX_POLL_MILLIS = 10_000;
    private static final int POLL_TIMEOUT_MILLIS = 5000;
    private static final int POLLS_PER_MARGIN = 20;
    private static final int MIN_POLLS_PER_MARGIN = 5;
    private static final int SAMPLES_PER_MARGIN = 4;
    private static final int MAX_LISTING_COUNT = 2000;
    private static final int SIZE_SAMPLE_BYTES = 16 << 10;
    private static final int MAX_SIZE_SAMPLES = 32;
    private static final int MAX_SAMPLED_BYTES = 8 << 20;

    /** Records of 1 MiB between two samples then fill at most an eighth of {@code retention.bytes}. */
    private static final int LIMIT_BYTES_PER_SKIPPED_OFFSET = 8 << 20;

    private final LogService log;
    private final Scope term;
    private final String topic;
    private final Deque<Listing> listings = new ArrayDeque<>();
    private final Map<Integer, PartitionSize> sizesByPartition = new HashMap<>();
    private @Nullable LogReader reader;
    private long retentionMillis = -1;
    private long retentionBytes = -1;
    private boolean logAppendTime;
    /** By partition, the first offset whose timestamp is not expiring. Kafka deletes no record before its predecessors. */
    private final Map<Integer, Long> recentOffsets = new HashMap<>();
    /** The ends of the offsets that are expiring by the time since they were listed, which does not depend on this node's wall clock. */
    private final Map<Integer, Long> agedOffsets = new HashMap<>();

    /** The partitions that had a record with a recent timestamp at the last poll, or null unless producers set the timestamps. */
    private @Nullable Set<Integer> protectedPartitions;

    private final Map<Integer, Long> startOffsets = new HashMap<>();
    private long nextPollMillis = Long.MIN_VALUE;
    /** When the topic's description was first requested after its last answer, or {@code Long.MAX_VALUE}. */
    private long unansweredSinceMillis = Long.MAX_VALUE;

    private record Listing(long elapsedMillis, Map<Integer, OffsetRange> offsets) {}

    /** {@code stride} is the number of offsets from one sample to the next. */
    private record SampledRange(int partition, OffsetRange offsets, long stride) {}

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

    /** Returns true if {@code offset} was below the start of {@code partition} at the last poll. */
    boolean hasExpired(int partition, long offset) {
        return offset < startOffsets.getOrDefault(partition, 0L);
    }

    /**
     * Returns true if retention can remove the next record of {@code partition} as soon as it has arrived. Kafka deletes a segment
     * by its highest timestamp, so one recent record protects all of its successors.
     */
    boolean isUnprotected(int partition) {
        return protectedPartitions != null && !protectedPartitions.contains(partition);
    }

    /** Makes {@link #isUnprotected} false until the next poll. */
    void markProtected(int partition) {
        if (protectedPartitions != null) {
            protectedPartitions.add(partition);
        }
    }

    /** Returns the lowest timestamp that is not expiring. */
    long computeMinRecentMillis() {
        return term.getEpochMillis() - (retentionMillis - getMarginMillis());
    }

    boolean hasSizeLimit() {
        return retentionBytes >= 0;
    }

    /** Returns true if the topic's description has been unavailable for {@link #POLL_TIMEOUT_MILLIS}, or longer under a request quota. */
    boolean isUnreachable() {
        return unansweredSinceMillis < term.getElapsedMillis() - log.getPollDelayMillis(POLL_TIMEOUT_MILLIS);
    }

    void pollIfDue() {
        if (term.getElapsedMillis() < nextPollMillis) {
            return;
        }
        nextPollMillis = Long.MAX_VALUE;
        unansweredSinceMillis = Math.min(unansweredSinceMillis, term.getElapsedMillis());
        term.whenDone(
                log.describeTopic(topic)
                        .thenComposeAsync(
                                found -> {
                                    unansweredSinceMillis = Long.MAX_VALUE;
                                    return found.map(this::pollOffsets).orElseGet(CompletableFuture::allOf);
                                },
                                term),
                _ -> deferNextPoll(
                        retentionBytes < 0
                                ? Math.clamp(getMarginMillis() / POLLS_PER_MARGIN, MIN_POLL_MILLIS, MAX_POLL_MILLIS)
                                : MIN_POLL_MILLIS),
                failure -> {
                    LOGGER.debug("Cannot check the retention of {}", RemoteTopic.extractName(topic), failure);
                    deferNextPoll(MIN_POLL_MILLIS);
                });
    }

    @Override
    public void close() {
        term.close();
    }

    private void deferNextPoll(long delayMillis) {
        nextPollMillis = term.getElapsedMillis() + computePollDelayMillis(delayMillis);
    }

    /** Lengthens {@code delayMillis} under a request quota, but only as far as leaves time to copy an expiring record. */
    long computePollDelayMillis(long delayMillis) {
        return Math.min(log.getPollDelayMillis(delayMillis), getMarginMillis() / MIN_POLLS_PER_MARGIN);
    }

    /** Returns how long before its removal by age a record counts as expiring. */
    long getMarginMillis() {
        return retentionMillis < 0 ? MAX_MARGIN_MILLIS : Math.min(retentionMillis / 2, MAX_MARGIN_MILLIS);
    }

    private CompletableFuture<Void> pollOffsets(TopicDescription description) {
        retentionMillis = description.retentionMillis();
        retentionBytes = description.retentionBytes();
        logAppendTime = description.logAppendTime();
        if (retentionMillis < 0 || logAppendTime) {
            protectedPartitions = null;
        }
        if (retentionMillis < 0 && retentionBytes < 0) {
            return CompletableFuture.allOf();
        }
        return log.listAvailableOffsets(topic)
                .thenComposeAsync(
                        retained -> {
                            retained.forEach((index, range) -> startOffsets.put(index, range.start()));
                            return CompletableFuture.allOf(
                                    measureAges(description.partitionCount(), retained), measureSizes(retained));
                        },
                        term);
    }

    private CompletableFuture<Void> measureAges(int partitionCount, Map<Integer, OffsetRange> retained) {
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
        return log.findAvailableOffsets(topic, computeMinRecentMillis())
                .thenAcceptAsync(
                        found -> {
                            retained.forEach((index, range) ->
                                    recentOffsets.put(index, Math.min(found.getOrDefault(index, 0L), range.end())));
                            protectedPartitions = logAppendTime ? null : selectProtected(partitionCount, found);
                        },
                        term);
    }

    /** A partition without a leader counts as protected, because a fetch of it would delay the others. */
    private static Set<Integer> selectProtected(int partitionCount, Map<Integer, Long> firstRecentOffsets) {
        return IntStream.range(0, partitionCount)
                .filter(index -> firstRecentOffsets.getOrDefault(index, 0L) != Long.MAX_VALUE)
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
    }

    private CompletableFuture<Void> measureSizes(Map<Integer, OffsetRange> retained) {
        List<SampledRange> ranges = new ArrayList<>();
        retained.forEach((index, range) -> {
            OffsetRange added = getSize(index).findUnmeasuredOffsets(range);
            if (retentionBytes >= 0 && added.start() < added.end()) {
                long stride = Math.max(
                        retentionBytes / LIMIT_BYTES_PER_SKIPPED_OFFSET,
                        Math.ceilDiv(added.end() - added.start(), MAX_SIZE_SAMPLES));
                ranges.add(new SampledRange(index, added, stride));
            }
        });
        return sampleSizes(ranges, log.isFetchQuotaExceeded() || log.isRequestQuotaExceeded() ? 0 : MAX_SAMPLED_BYTES);
    }

    /** Once {@code remainingBytes} is used up, the next sample of each range stands for all of its rest. */
    private CompletableFuture<Void> sampleSizes(List<SampledRange> ranges, long remainingBytes) {
        if (ranges.isEmpty()) {
            return CompletableFuture.allOf();
        }
        if (reader == null) {
            reader = log.openReader();
            term.addCloseAction(reader::close);
        }
        List<PartitionFetch> requests = ranges.stream()
                .map(range -> new PartitionFetch(
                                new LogPartition(topic, range.partition()),
                                null,
                                range.offsets().start(),
                                SIZE_SAMPLE_BYTES)
                        .withUncommitted())
                .toList();
        return reader.fetch(requests, 0)
                .thenComposeAsync(
                        results -> {
                            List<SampledRange> remaining = new ArrayList<>();
                            for (int index = 0; index < ranges.size(); index++) {
                                addSample(ranges.get(index), results.get(index), remainingBytes <= 0)
                                        .ifPresent(remaining::add);
                            }
                            return sampleSizes(
                                    remaining,
                                    remainingBytes
                                            - results.stream()
                                                    .mapToLong(FetchedRecords::countStoredBytes)
                                                    .sum());
                        },
                        term);
    }

    /** Returns the part of {@code range} that needs another sample. */
    private Optional<SampledRange> addSample(SampledRange range, FetchedRecords sample, boolean isLast) {
        if (sample.batches().isEmpty()) {
            return Optional.empty();
        }
        OffsetRange offsets = range.offsets();
        long endOffset = isLast
                ? offsets.end()
                : Math.min(offsets.end(), Math.max(sample.nextOffset(), offsets.start() + range.stride()));
        long offsetCount =
                sample.nextOffset() - sample.batches().getFirst().offsets().start();
        getSize(range.partition())
                .addOffsets(
                        new OffsetRange(offsets.start(), endOffset),
                        (double) sample.countStoredBytes() / offsetCount,
                        retentionBytes);
        return endOffset == offsets.end()
                ? Optional.empty()
                : Optional.of(
                        new SampledRange(range.partition(), new OffsetRange(endOffset, offsets.end()), range.stride()));
    }

    private PartitionSize getSize(int partition) {
        return sizesByPartition.computeIfAbsent(partition, _ -> new PartitionSize());
    }
}
