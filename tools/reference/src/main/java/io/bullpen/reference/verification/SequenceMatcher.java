package io.bullpen.reference.verification;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the Nth expected record of each key with the Nth committed one. Either may arrive first, and only records that
 * await their counterpart are stored.
 */
final class SequenceMatcher {
    private final Function<byte[], String> valueFormatter;
    private final Map<@Nullable String, KeyState> keys = new LinkedHashMap<>();
    private final int[] unmatchedCounts;
    private long missingCount;
    private long matchedCount;
    private @Nullable String difference;

    private record Expected(byte[] value, boolean required, Set<Integer> omittingPartitions) {}

    private record Committed(byte[] value, int partition, long offset) {}

    /** At least one of the two queues is empty. */
    private static final class KeyState {
        final Queue<Expected> expected = new ArrayDeque<>(1);
        final Queue<Committed> committed = new ArrayDeque<>(1);
    }

    /** {@code valueFormatter} makes a record value readable in a difference. */
    SequenceMatcher(int partitionCount, Function<byte[], String> valueFormatter) {
        this.valueFormatter = valueFormatter;
        unmatchedCounts = new int[partitionCount];
    }

    /** Adds a record that must be committed if {@code required}, and otherwise may be. */
    void addExpected(@Nullable String key, byte[] value, boolean required) {
        addExpected(key, value, required, Set.of());
    }

    /** Adds a record that is absent if {@code key} is in one of {@code omittingPartitions}. Such a record is not {@code required}. */
    void addExpected(@Nullable String key, byte[] value, boolean required, Set<Integer> omittingPartitions) {
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        state.expected.add(new Expected(value, required, omittingPartitions));
        missingCount += required ? 1 : 0;
        matchRecords(key, state);
    }

    void addCommitted(@Nullable String key, byte[] value, int partition, long offset) {
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        state.committed.add(new Committed(value, partition, offset));
        unmatchedCounts[partition]++;
        matchRecords(key, state);
    }

    /** Requires each record that only some partitions omit, if {@code partitionsByKey} has its key in another one. */
    void requireUnomittedRecords(Map<@Nullable String, Integer> partitionsByKey) {
        keys.forEach((key, state) -> {
            Integer partition = partitionsByKey.get(key);
            for (int remainingCount = state.expected.size();
                    partition != null && remainingCount > 0;
                    remainingCount--) {
                Expected record = state.expected.remove();
                if (!record.omittingPartitions().isEmpty()
                        && !record.omittingPartitions().contains(partition)) {
                    record = new Expected(record.value(), true, Set.of());
                    missingCount++;
                }
                state.expected.add(record);
            }
        });
    }

    /** Discards the stored records of the keys that do not satisfy {@code keyFilter}. */
    void retainKeys(Predicate<@Nullable String> keyFilter) {
        for (String key : keys.keySet().stream().filter(keyFilter.negate()).toList()) {
            KeyState state = Objects.requireNonNull(keys.remove(key));
            missingCount -= state.expected.stream().filter(Expected::required).count();
            state.committed.forEach(record -> unmatchedCounts[record.partition()]--);
        }
    }

    /** Returns the number of required records that are not known to be committed. */
    long getMissingCount() {
        return missingCount;
    }

    /** Returns the number of committed records of {@code partition} that are not known to be expected. */
    int getUnmatchedCount(int partition) {
        return unmatchedCounts[partition];
    }

    long getMatchedCount() {
        return matchedCount;
    }

    @Nullable
    String getDifference() {
        return difference;
    }

    /** Makes a required record that is still unmatched the difference. */
    void reportMissing() {
        keys.forEach((key, state) -> state.expected.stream()
                .filter(record -> difference == null && record.required())
                .forEach(record ->
                        reportDifference(key, "a record is missing" + formatValue("expected", record.value()))));
    }

    /** Makes an unmatched record that was committed within {@code ranges} the difference. */
    void reportUnexpected(List<OffsetRange> ranges) {
        keys.forEach((key, state) -> state.committed.stream()
                .filter(record -> difference == null
                        && record.offset() < ranges.get(record.partition()).end())
                .forEach(record -> reportDifference(
                        key,
                        formatLocation(record) + " is a duplicate, is not final or is not in the reference"
                                + formatValue("committed", record.value()))));
    }

    /** Keeps only the first difference. */
    void reportDifference(@Nullable String key, String description) {
        if (difference == null) {
            difference = (key == null ? "" : "for " + key + ", ") + description;
        }
    }

    private void matchRecords(@Nullable String key, KeyState state) {
        while (!state.expected.isEmpty()
                && !state.committed.isEmpty()
                && state.expected
                        .element()
                        .omittingPartitions()
                        .contains(state.committed.element().partition())) {
            state.expected.remove();
        }
        if (state.expected.isEmpty() || state.committed.isEmpty()) {
            return;
        }
        Expected expected = state.expected.remove();
        Committed committed = state.committed.remove();
        missingCount -= expected.required() ? 1 : 0;
        unmatchedCounts[committed.partition()]--;
        if (Arrays.equals(expected.value(), committed.value())) {
            matchedCount++;
        } else if (difference == null) {
            reportDifference(
                    key,
                    formatLocation(committed) + " differs" + formatValue("expected", expected.value())
                            + formatValue("committed", committed.value()));
        }
        if (state.expected.isEmpty() && state.committed.isEmpty()) {
            keys.remove(key);
        }
    }

    private String formatValue(String label, byte[] value) {
        return value.length == 0 ? "" : "\n  %-10s %s".formatted(label + ":", valueFormatter.apply(value));
    }

    private static String formatLocation(Committed record) {
        return "the record at partition %d, offset %d".formatted(record.partition(), record.offset());
    }
}
