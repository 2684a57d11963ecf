package io.bullpen.reference.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourceGap;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Separates the output before a {@link SourceGap}, whose input is lost, from the output that the reference can repeat. */
public record RecordedGaps(Catalog catalog) {
    /** Returns true if {@code entry} is the first version of its query after a gap. */
    public boolean followsGap(QueryEntry entry) {
        return catalog.gaps().stream()
                .anyMatch(gap -> gap.resultOffsets().containsKey(entry.query().id()));
    }

    /** Returns the part of the {@code stored} offsets of {@code topic} that follows its last gap. */
    public List<OffsetRange> omitEarlierOutput(String topic, List<OffsetRange> stored) {
        List<Long> offsets = findLastOffsets(topic);
        return IntStream.range(0, stored.size())
                .mapToObj(index -> {
                    OffsetRange range = stored.get(index);
                    return new OffsetRange(
                            Math.clamp(getOffset(offsets, index), range.start(), range.end()), range.end());
                })
                .toList();
    }

    /** Returns true if retention has removed output of {@code topic} that follows its last gap. */
    public boolean lacksLaterOutput(String topic, List<OffsetRange> stored) {
        List<Long> offsets = findLastOffsets(topic);
        return IntStream.range(0, stored.size())
                .anyMatch(index -> stored.get(index).start() > getOffset(offsets, index));
    }

    /** Returns the offset of a source partition from which all side outputs follow the last gap. */
    public long findFirstCoveredOffset(String table, int partition) {
        List<SourceGap> gaps = catalog.listGaps(table).stream()
                .filter(gap -> gap.affectsResults() || !gap.sourceOffsets().isEmpty())
                .toList();
        return gaps.isEmpty() ? 0 : getOffset(gaps.getLast().sourceOffsets(), partition);
    }

    private static long getOffset(List<Long> offsets, int partition) {
        return partition < offsets.size() ? offsets.get(partition) : 0;
    }

    private List<Long> findLastOffsets(String topic) {
        return catalog.gaps().reversed().stream()
                .map(gap -> findOffsets(gap, topic))
                .filter(offsets -> !offsets.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private List<Long> findOffsets(SourceGap gap, String topic) {
        for (Map.Entry<Integer, List<Long>> offsets : gap.resultOffsets().entrySet()) {
            QueryEntry entry = catalog.queries().get(offsets.getKey());
            if (entry != null && entry.topic().equals(topic)) {
                // The offsets of a deleted topic do not apply to its successor.
                boolean deleted = catalog.failures().stream()
                        .anyMatch(failure -> failure.topicDeleted()
                                && failure.topic().equals(topic)
                                && failure.lastVersionId() >= offsets.getKey());
                return deleted ? List.of() : offsets.getValue();
            }
        }
        return gap.sideOutputOffsets().getOrDefault(topic, List.of());
    }
}
