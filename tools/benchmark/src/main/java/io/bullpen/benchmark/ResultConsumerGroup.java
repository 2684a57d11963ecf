package io.bullpen.benchmark;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.plan.physical.StandingQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Divides the result partitions among consumers. Over a network, a single one falls behind the main job's output. */
final class ResultConsumerGroup implements AutoCloseable {
    private static final int MAX_CONSUMER_COUNT = 4;

    private final List<ResultConsumer> consumers;

    ResultConsumerGroup(LogService log, Collection<QueryEntry> queries, LatencyRecorder latency) {
        Map<Integer, List<ResultConsumer.Output>> outputsByConsumer = new TreeMap<>();
        int outputCount = 0;
        for (QueryEntry entry : queries) {
            StandingQuery query = entry.query();
            for (int index = 0; index < query.partitionCount(); index++) {
                ResultTimeReader timeReader = ResultTimeReader.tryCreate(query.plan(), query.format());
                outputsByConsumer
                        .computeIfAbsent(outputCount++ % MAX_CONSUMER_COUNT, _ -> new ArrayList<>())
                        .add(new ResultConsumer.Output(
                                query.name(), timeReader, new LogPartition(entry.topic(), index), 0));
            }
        }
        consumers = outputsByConsumer.values().stream()
                .map(outputs -> new ResultConsumer(log.openReader(), outputs, latency))
                .toList();
    }

    double getCpuSeconds() {
        return consumers.stream().mapToDouble(ResultConsumer::getCpuSeconds).sum();
    }

    /** Reads to the end of every partition and stops. Throws a consumer's failure, if there was one. */
    void drainResults() {
        consumers.forEach(ResultConsumer::drainResults);
    }

    @Override
    public void close() {
        consumers.forEach(ResultConsumer::close);
    }
}
