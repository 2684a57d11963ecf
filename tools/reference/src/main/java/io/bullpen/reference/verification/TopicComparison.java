package io.bullpen.reference.verification;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.store.TopicCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares one output topic with its expected records while they are computed. A partition is roughly in event order,
 * so reading it only when its earlier records are matched keeps few records in memory.
 */
final class TopicComparison {
    /** The unmatched records that each side may accumulate before the other side has to catch up. */
    private static final int MAX_UNMATCHED_COUNT = 2048;

    static final int FETCH_WAIT_MILLIS = 200;
    private static final byte[] NO_VALUE = {};

    private final VerificationContext context;
    private final String topic;
    private final TopicCursor cursor;
    private final SequenceMatcher matcher;

    /** True if its first offsets are gone. They may have held only records that no compared query has written. */
    private final boolean shortened;
    /** Null for a result topic. */
    private final @Nullable Function<byte[], String> normalizer;

    private final Map<@Nullable String, Integer> partitionsByKey = new HashMap<>();
    private Predicate<@Nullable String> keyFilter = _ -> true;
    private List<Integer> unreadPartitions = List.of();

    private record KeyedRecord(@Nullable String key, byte[] value, long offset) {}

    private TopicComparison(
            VerificationContext context,
            String topic,
            Function<byte[], String> valueFormatter,
            @Nullable Function<byte[], String> normalizer) {
        this.context = context;
        this.topic = topic;
        this.normalizer = normalizer;
        RecordedGaps gaps = new RecordedGaps(context.catalog());
        cursor = new TopicCursor(context.store(), topic, gaps.omitEarlierOutput(topic, context.getRanges(topic)));
        matcher = new SequenceMatcher(context.getRanges(topic).size(), valueFormatter);
        shortened = gaps.lacksLaterOutput(topic, context.getRanges(topic));
    }

    /** Compares the sequence of values of each record key. */
    static TopicComparison ofResults(
            VerificationContext context, String topic, Function<byte[], String> valueFormatter) {
        return new TopicComparison(context, topic, valueFormatter, null);
    }

    /** Compares records in any order, by using the text that {@code normalizer} returns for each value as its key. */
    static TopicComparison ofSideOutput(
            VerificationContext context, LogPartition partition, Function<byte[], String> normalizer) {
        return new TopicComparison(context, partition.topic(), normalizer, normalizer);
    }

    String getTopic() {
        return topic;
    }

    long getMatchedCount() {
        return matcher.getMatchedCount();
    }

    int getKeyCount() {
        return partitionsByKey.size();
    }

    Optional<String> findDifference() {
        String location = shortened ? topic + ", from which retention has removed the first records" : topic;
        return Optional.ofNullable(matcher.getDifference()).map(difference -> "in " + location + ", " + difference);
    }

    boolean hasUncommittedRecords() {
        return matcher.hasUncommittedRecords();
    }

    Optional<String> explainRemovedRecords() {
        return shortened
                ? Optional.of("The first records of %s were not compared, because they are no longer retained."
                        .formatted(topic))
                : Optional.empty();
    }

    Optional<String> explainUnreadRecords() {
        return unreadPartitions.isEmpty() || !context.options().complete()
                ? Optional.empty()
                : Optional.of(
                        "The last records in partitions %s of %s were not compared, because an open transaction outlasted --timeout."
                                .formatted(unreadPartitions, topic));
    }

    void retainKeys(Predicate<@Nullable String> newKeyFilter) {
        keyFilter = newKeyFilter;
        matcher.retainKeys(newKeyFilter);
    }

    void expectRow(@Nullable String key, byte[] value) {
        matcher.addExpected(
                Abbreviations.abbreviateKey(key), value, context.options().complete());
    }

    void expectSideRecord(String canonicalText, boolean required) {
        matcher.addExpected(
                canonicalText, NO_VALUE, required && context.options().complete());
    }

    /** Reads until most expected records are matched. */
    void readAhead() {
        awaitRecords(MAX_UNMATCHED_COUNT);
    }

    /** Reads within the snapshot, as far as memory allows. The output of a sparse sample would otherwise wait for the end of the feed. */
    void readStoredRecords() {
        List<Integer> drained;
        do {
            drained = cursor.listPartitions(index -> matcher.getUnmatchedCount(index) < MAX_UNMATCHED_COUNT
                    && cursor.isUnfinished(index, context.getRanges(topic)));
        } while (matcher.getDifference() == null && fetchRecords(drained, 0));
    }

    /** Reads until all expected records are matched. */
    void awaitAllRecords() {
        awaitRecords(0);
    }

    /** Checks that every record within {@code ranges} is expected. No further record may be expected after this call. */
    void checkRemainder(List<OffsetRange> ranges) {
        long progressNanos = System.nanoTime();
        matcher.reportUnexpected(ranges);
        while (matcher.getDifference() == null
                && !cursor.listUnfinishedPartitions(ranges).isEmpty()) {
            if (fetchRecords(cursor.listUnfinishedPartitions(ranges), FETCH_WAIT_MILLIS)) {
                progressNanos = System.nanoTime();
                matcher.reportUnexpected(ranges);
            } else if (context.hasTimedOut(progressNanos)) {
                // An open transaction hides the committed records after it only until it ends.
                unreadPartitions = cursor.listUnfinishedPartitions(ranges);
                return;
            }
        }
    }

    private void awaitRecords(int maxMissingCount) {
        long progressNanos = System.nanoTime();
        while (matcher.getMissingCount() > maxMissingCount && matcher.getDifference() == null) {
            long matchedCount = matcher.getMatchedCount();
            boolean withinSnapshot =
                    !cursor.listUnfinishedPartitions(context.getRanges(topic)).isEmpty();
            List<Integer> drained =
                    cursor.listPartitions(index -> matcher.getUnmatchedCount(index) < MAX_UNMATCHED_COUNT);
            boolean advanced =
                    fetchRecords(drained, 0) || fetchRecords(cursor.listPartitions(_ -> true), FETCH_WAIT_MILLIS);
            // A live topic always advances, so beyond the snapshot only a match counts as progress.
            if (matcher.getMatchedCount() > matchedCount || (advanced && withinSnapshot)) {
                progressNanos = System.nanoTime();
            } else if (context.hasTimedOut(progressNanos)) {
                matcher.reportMissing();
            }
        }
    }

    /** Returns true if any position advanced. A fetch that waits covers all partitions, so that any record ends it. */
    private boolean fetchRecords(List<Integer> partitions, int maxWaitMillis) {
        AtomicBoolean advanced = new AtomicBoolean();
        List<List<Integer>> groups =
                maxWaitMillis == 0 ? partitions.stream().map(List::of).toList() : List.of(partitions);
        context.options().parallelism().forEach(groups, group -> {
            if (cursor.fetchRecords(
                    group, maxWaitMillis, (partition, records) -> addRecords(partition, selectRecords(records)))) {
                advanced.set(true);
            }
        });
        return advanced.get();
    }

    private List<KeyedRecord> selectRecords(RecordCursor records) {
        List<KeyedRecord> selected = new ArrayList<>();
        while (records.advance()) {
            String key = normalizer == null ? decodeKey(records.getKey()) : normalizer.apply(copyValue(records));
            if (keyFilter.test(key)) {
                selected.add(
                        normalizer == null
                                ? new KeyedRecord(
                                        Abbreviations.abbreviateKey(key), copyValue(records), records.getOffset())
                                : new KeyedRecord(key, NO_VALUE, records.getOffset()));
            }
        }
        return selected;
    }

    private static @Nullable String decodeKey(@Nullable ByteSlice key) {
        return key == null ? null : new String(key.array(), key.offset(), key.length(), StandardCharsets.UTF_8);
    }

    private static byte[] copyValue(RecordCursor record) {
        ByteSlice value = record.getValue();
        return value == null ? NO_VALUE : value.copyBytes();
    }

    private synchronized void addRecords(int partition, List<KeyedRecord> records) {
        for (KeyedRecord record : records) {
            Integer firstPartition = normalizer == null ? partitionsByKey.putIfAbsent(record.key(), partition) : null;
            if (firstPartition != null && firstPartition != partition) {
                matcher.reportDifference(
                        record.key(), "the rows are in two partitions, %d and %d".formatted(firstPartition, partition));
            }
            matcher.addCommitted(record.key(), record.value(), partition, record.offset());
        }
    }
}
