package io.bullpen.reference.verification;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the Nth expected record of each key with the Nth committed one. Either may arrive first, and only records that
 * await their counterpart are stored.
 */
final class SequenceMatcher {
    /** Once the stored values have this size, further ones are abbreviated. */
    private static final int MAX_COMPLETE_BYTES = 256 << 10;

    private final Function<byte[], String> valueFormatter;
    private final Map<@Nullable String, KeyState> keys = new LinkedHashMap<>();
    private final int[] unmatchedCounts;
    private long missingCount;
    private long matchedCount;
    private long storedBytes;
    private @Nullable String difference;

    private record Expected(byte[] value, boolean required) {}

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
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        state.expected.add(new Expected(storeValue(value), required));
        missingCount += required ? 1 : 0;
        matchRecords(key, state);
    }

    void addCommitted(@Nullable String key, byte[] value, int partition, long offset) {
        KeyState state = keys.computeIfAbsent(key, _ -> new KeyState());
        state.committed.add(new Committed(storeValue(value), partition, offset));
        unmatchedCounts[partition]++;
        matchRecords(key, state);
    }

    private byte[] storeValue(byte[] value) {
        byte[] stored = storedBytes + value.length > MAX_COMPLETE_BYTES ? Abbreviations.abbreviateValue(value) : value;
        storedBytes += stored.length;
        return stored;
    }

    /** Returns true if an expected record, required or not, is not known to be committed. */
    boolean hasUncommittedRecords() {
        return keys.values().stream().anyMatch(state -> !state.expected.isEmpty());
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
        if (state.expected.isEmpty() || state.committed.isEmpty()) {
            return;
        }
        Expected expected = state.expected.remove();
        Committed committed = state.committed.remove();
        missingCount -= expected.required() ? 1 : 0;
        unmatchedCounts[committed.partition()]--;
        storedBytes -= expected.value().length + committed.value().length;
        if (Arrays.equals(expected.value(), committed.value())
                || Arrays.equals(
                        Abbreviations.abbreviateValue(expected.value()),
                        Abbreviations.abbreviateValue(committed.value()))) {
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
