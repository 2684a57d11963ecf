package io.bullpen.cluster.control;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What a leader has observed about the offsets of streams. Previews and time ranges start from it where retention has passed the
 * catalog's marks. No committed result depends on it, so it is not stored. Any thread may call it.
 */
public final class RecentOffsets {
    private static final int MAX_ENTRY_COUNT = 128;

    private record InputKey(int dataflowId, String table) {}

    /** The records below the ends of {@code offsets} had arrived by the wall-clock time {@code epochNanos}. */
    private record Sample(long epochNanos, List<OffsetRange> offsets) {
        boolean hasReached(int partition, long offset) {
            return partition < offsets.size() && offsets.get(partition).end() >= offset;
        }
    }

    private final Map<InputKey, List<ReplayMark>> marksByInput = new HashMap<>();
    private final Map<String, List<Sample>> samplesByTopicId = new HashMap<>();
    private volatile Function<String, CompletableFuture<?>> boundRecorder = _ -> CompletableFuture.allOf();

    public void setBoundRecorder(Function<String, CompletableFuture<?>> recorder) {
        boundRecorder = recorder;
    }

    /** Completes when the leader has tried to record the arrival bounds that it had deferred for stream {@code table}. */
    public CompletableFuture<?> recordDeferredBounds(String table) {
        return boundRecorder.apply(table);
    }

    /** Adds the mark of a dataflow's latest checkpoint in stream {@code table}. */
    public synchronized void addMark(String table, ReplayMark mark) {
        List<ReplayMark> marks =
                marksByInput.computeIfAbsent(new InputKey(mark.dataflowId(), table), _ -> new ArrayList<>());
        if (marks.isEmpty() || marks.getLast().timeNanos() < mark.timeNanos()) {
            marks.add(mark);
        }
        if (marks.size() > MAX_ENTRY_COUNT) {
            marks.removeFirst();
        }
    }

    public synchronized List<ReplayMark> listMarks(int dataflowId, String table) {
        return List.copyOf(marksByInput.getOrDefault(new InputKey(dataflowId, table), List.of()));
    }

    /** Adds the {@code offsets} that were listed for the topic of {@code stream} before {@code epochNanos}. */
    public synchronized void addSample(StreamEntry stream, long epochNanos, List<OffsetRange> offsets) {
        List<Sample> samples = samplesByTopicId.computeIfAbsent(stream.topicId(), _ -> new ArrayList<>());
        // Retention has passed some partition of such a sample, or a truncation has removed its last records.
        samples.removeIf(sample -> IntStream.range(0, offsets.size())
                .anyMatch(partition -> !sample.hasReached(
                                partition, offsets.get(partition).start())
                        || sample.hasReached(partition, offsets.get(partition).end() + 1)));
        samples.add(new Sample(epochNanos, offsets));
        if (samples.size() > MAX_ENTRY_COUNT) {
            // The oldest sample permits the longest ranges.
            samples.remove(1);
        }
    }

    /** Returns the time of the last sample of {@code stream}, or {@code Long.MIN_VALUE}. */
    public synchronized long getLastSampleNanos(StreamEntry stream) {
        List<Sample> samples = samplesByTopicId.get(stream.topicId());
        return samples == null ? Long.MIN_VALUE : samples.getLast().epochNanos();
    }

    /** Returns a wall-clock time by which the records below {@code offset} had arrived, or {@code Long.MAX_VALUE}. */
    public synchronized long findArrivalNanos(StreamEntry stream, int partition, long offset) {
        return samplesByTopicId.getOrDefault(stream.topicId(), List.of()).stream()
                .filter(sample -> sample.hasReached(partition, offset))
                .mapToLong(Sample::epochNanos)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Removes the entries of dataflows and topics that {@code catalog} lacks. */
    public synchronized void pruneEntries(Catalog catalog) {
        marksByInput.keySet().removeIf(key -> !catalog.dataflows().containsKey(key.dataflowId()));
        samplesByTopicId
                .keySet()
                .retainAll(catalog.streams().values().stream()
                        .map(StreamEntry::topicId)
                        .toList());
    }
}
