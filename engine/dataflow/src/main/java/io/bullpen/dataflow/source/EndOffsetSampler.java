package io.bullpen.dataflow.source;

import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;

/** Extends the {@link EndOffsetHistory} of the partitions that await a bound or a lead, and so are not fetched. */
final class EndOffsetSampler {
    private static final int PERIOD_MILLIS = 250;

    private final Scope scope;
    private final LogService log;
    private final String topic;
    private final List<SourcePartition> partitions;
    private boolean sampling;

    EndOffsetSampler(Scope scope, LogService log, String topic, List<SourcePartition> partitions) {
        this.scope = scope;
        this.log = log;
        this.topic = topic;
        this.partitions = partitions;
    }

    /** Samples periodically for as long as a partition waits. The next period repeats a failed request. */
    void startIfNeeded() {
        if (!sampling && partitions.stream().anyMatch(SourcePartition::needsEndOffsetSamples)) {
            sampling = true;
            scope.schedule(PERIOD_MILLIS, this::sampleEndOffsets);
        }
    }

    private void sampleEndOffsets() {
        List<SourcePartition> due = partitions.stream()
                .filter(SourcePartition::needsEndOffsetSamples)
                .toList();
        if (due.isEmpty()) {
            sampling = false;
            return;
        }
        long requestMillis = scope.getElapsedMillis();
        scope.whenDone(
                log.listAvailableOffsets(topic),
                retained -> {
                    for (SourcePartition partition : due) {
                        OffsetRange range = retained.get(partition.getIndex());
                        if (range != null) {
                            partition
                                    .getEndOffsetHistory()
                                    .addSample(range.end(), requestMillis, scope.getElapsedMillis());
                        }
                    }
                    scheduleSample(requestMillis);
                },
                _ -> scheduleSample(requestMillis));
    }

    private void scheduleSample(long lastRequestMillis) {
        scope.schedule(
                Math.max(0, lastRequestMillis + PERIOD_MILLIS - scope.getElapsedMillis()), this::sampleEndOffsets);
    }
}
