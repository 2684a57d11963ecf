package io.bullpen.lifecycle.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Searches the log's timestamp index of {@code stream}, which passes over the records whose timestamp is unset. */
public record TimestampIndex(LogService log, Executor executor, StreamEntry stream) {
    /**
     * Is {@link LogService#findOffsets}, but returns the first retained offset of a partition in which the last record that the
     * result excludes has no timestamp. If it has one, that also bounds the arrival of its predecessors.
     */
    public CompletableFuture<List<Long>> findOffsets(List<Long> timestampsMillis) {
        String topic = stream.table().topic();
        return log.findOffsets(topic, timestampsMillis)
                .thenCompose(found -> log.describeTopic(topic)
                        .thenCompose(description -> description
                                        .filter(source -> !source.logAppendTime())
                                        .isPresent()
                                ? log.listOffsets(topic).thenCompose(retained -> checkPredecessors(found, retained))
                                : CompletableFuture.completedFuture(found)));
    }

    private CompletableFuture<List<Long>> checkPredecessors(List<Long> found, List<OffsetRange> retained) {
        List<OffsetRange> predecessors = IntStream.range(0, found.size())
                .mapToObj(index -> {
                    long endOffset =
                            Math.min(found.get(index), retained.get(index).end());
                    return new OffsetRange(Math.max(retained.get(index).start(), endOffset - 1), endOffset);
                })
                .toList();
        List<Long> offsets = new ArrayList<>(found);
        TopicScanner.Visitor visitor = (partition, record, _, _) -> {
            if (!record.hasTimestamp()) {
                offsets.set(partition, retained.get(partition).start());
            }
        };
        return TopicScanner.scanRanges(log, executor, stream, predecessors, visitor)
                .thenApply(_ -> offsets);
    }
}
