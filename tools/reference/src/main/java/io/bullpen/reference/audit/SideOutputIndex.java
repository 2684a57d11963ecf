package io.bullpen.reference.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.catalog.OffsetSet;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The source offsets that the committed records of one side output name. */
final class SideOutputIndex {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final String topic;

    /** By source partition and offset, the number of records. */
    private final Map<Integer, NavigableMap<Long, Integer>> recordCounts = new HashMap<>();

    SideOutputIndex(RecordStore store, LogPartition partition, RecordedGaps gaps) {
        topic = partition.topic();
        gaps.omitEarlierOutput(topic, store.listOffsets(topic)).stream()
                .findFirst()
                .ifPresent(range -> store.scanRange(partition, range, this::addRecord));
    }

    /** Returns the problems, unless the records within {@code range} are exactly one per expected offset. */
    List<String> compareOffsets(CountedRange range, List<Long> expectedOffsets, Predicate<Long> mayBeUncommitted) {
        SortedMap<Long, Integer> excess = new TreeMap<>(recordCounts
                .getOrDefault(range.partition(), Collections.emptyNavigableMap())
                .subMap(range.offsets().start(), range.offsets().end()));
        expectedOffsets.forEach(offset -> excess.merge(offset, -1, Integer::sum));
        excess.entrySet().removeIf(entry -> entry.getValue() < 0 && mayBeUncommitted.test(entry.getKey()));
        return Stream.concat(
                        describeOffsets(excess, -1, "missing from").stream(),
                        describeOffsets(excess, 1, "unexpected or repeated in").stream())
                .toList();
    }

    /**
     * Returns, by source partition, the problem of the records that are wrong however their source records are classified.
     *
     * @param stored the offsets of the source, listed after this index was read
     * @param unaudited by partition, the offsets among which to look for repetitions
     */
    Map<Integer, String> findImpossibleRecords(List<OffsetRange> stored, IntFunction<OffsetSet> unaudited) {
        Map<Integer, String> problems = new TreeMap<>();
        recordCounts.forEach((partition, counts) -> {
            long endOffset = partition >= 0 && partition < stored.size()
                    ? stored.get(partition).end()
                    : 0;
            SortedMap<Long, Integer> excess = new TreeMap<>();
            counts.forEach((offset, count) -> {
                if (offset < 0
                        || offset >= endOffset
                        || (count > 1 && unaudited.apply(partition).contains(offset))) {
                    excess.put(offset, count);
                }
            });
            describeOffsets(excess, 1, "unexpected or repeated in")
                    .ifPresent(problem -> problems.put(partition, problem));
        });
        return problems;
    }

    private Optional<String> describeOffsets(SortedMap<Long, Integer> excess, int sign, String problem) {
        List<Long> offsets = excess.entrySet().stream()
                .filter(entry -> Integer.signum(entry.getValue()) == sign)
                .map(Map.Entry::getKey)
                .toList();
        return offsets.stream()
                .findFirst()
                .map(first -> "offset %d is %s %s (%d in total)".formatted(first, problem, topic, offsets.size()));
    }

    private void addRecord(CommittedRecord record) {
        try {
            JsonNode fields = MAPPER.readTree(Objects.requireNonNullElse(record.value(), new byte[0]));
            recordCounts
                    .computeIfAbsent(fields.required("partition").intValue(), _ -> new TreeMap<>())
                    .merge(fields.required("offset").longValue(), 1, Integer::sum);
        } catch (IOException | IllegalArgumentException _) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "offset %d of %s is not a side-output record; allow only Bullpen to write that topic"
                            .formatted(record.offset(), topic));
        }
    }
}
