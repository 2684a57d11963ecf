package io.bullpen.dataflow.sink;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.WriterPosition;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.plan.physical.StandingQuery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** How far each query's output has been added to a sink, and how far it is committed. */
final class PositionTracker {
    private final Map<Integer, String> topicsByQuery = new HashMap<>();
    private final Map<Integer, Position> resultPositions = new HashMap<>();
    /** What was committed when the task stopped writing each topic whose query has yet to fail. */
    private final Map<String, WriterPosition> positionsByOmittedTopic = new HashMap<>();
    /** The queries that have failed below steps that still have rows of them. */
    private final Set<Integer> failedQueryIds = new HashSet<>();

    private Position position;
    private WriterPosition committed;

    PositionTracker(Position start) {
        position = start;
        committed = WriterPosition.of(start);
    }

    void onCatalog(Catalog catalog) {
        topicsByQuery.clear();
        catalog.queries().forEach((id, entry) -> topicsByQuery.put(id, entry.topic()));
        failedQueryIds.retainAll(topicsByQuery.keySet());
    }

    String getTopic(int queryId) {
        return Objects.requireNonNull(topicsByQuery.get(queryId));
    }

    Set<Integer> getQueryIds() {
        return topicsByQuery.keySet();
    }

    boolean isResultTopic(String topic) {
        return topicsByQuery.containsValue(topic);
    }

    Position getPosition() {
        return position;
    }

    /** Notes that all rows up to {@code end} have been added, of which {@code chunks} were the last. */
    void addStep(Position end, List<PagedChunk> chunks) {
        checkResults(end, chunks);
        position = end;
        resultPositions.values().removeIf(result -> !result.isAbove(end));
    }

    /** Notes that the queries of {@code chunks} have added all of their results up to {@code end}. */
    void addResults(Position end, List<PagedChunk> chunks) {
        checkResults(end, chunks);
        chunks.forEach(chunk -> resultPositions.put(chunk.queryId(), end));
    }

    boolean isOmitted(int queryId) {
        return failedQueryIds.contains(queryId) || positionsByOmittedTopic.containsKey(topicsByQuery.get(queryId));
    }

    boolean hasOmittedTopics() {
        return !positionsByOmittedTopic.isEmpty();
    }

    /** Keeps {@code topics} at what is committed now. No transaction may be in flight. */
    void omitTopics(Set<String> topics) {
        topics.forEach(topic -> positionsByOmittedTopic.putIfAbsent(topic, committed));
    }

    /** Notes that the queries of the omitted topics have failed in dataflow {@code dataflowId}, except those of {@code remainingTopics}. */
    void retainOmittedTopics(Set<String> remainingTopics, Catalog catalog, int dataflowId) {
        for (String topic : List.copyOf(positionsByOmittedTopic.keySet())) {
            if (!remainingTopics.contains(topic)) {
                positionsByOmittedTopic.remove(topic);
                catalog.listQueries(dataflowId).stream()
                        .filter(entry -> entry.topic().equals(topic) && entry.hasRecordedEnd())
                        .forEach(entry -> failedQueryIds.add(entry.query().id()));
            }
        }
    }

    /** Returns the position that a commit of everything that has been added reaches. */
    WriterPosition copyPosition() {
        Map<Integer, Position> results = new TreeMap<>(resultPositions);
        results.keySet().removeIf(this::isOmitted);
        Map<Integer, Position> omitted = new TreeMap<>();
        if (hasOmittedTopics()) {
            topicsByQuery.forEach((queryId, topic) -> {
                WriterPosition last = positionsByOmittedTopic.get(topic);
                if (last != null) {
                    omitted.put(queryId, last.position());
                    results.put(queryId, last.getPosition(queryId, 0));
                }
            });
        }
        return new WriterPosition(position, results, omitted);
    }

    void setCommitted(WriterPosition reached) {
        committed = reached;
    }

    /** Returns the position below which everything but the omitted topics is committed. */
    Position getWrittenPosition() {
        return committed.position();
    }

    Position getCommittedPosition() {
        return positionsByOmittedTopic.values().stream()
                .map(WriterPosition::position)
                .reduce(committed.position(), Position::min);
    }

    /** A position that preceded some of its results would lose them in a recovery. */
    private void checkResults(Position end, List<PagedChunk> chunks) {
        for (PagedChunk chunk : chunks) {
            Position added = resultPositions.get(chunk.queryId());
            if (added != null && chunk.output() != StandingQuery.ERROR_OUTPUT && !end.isAbove(added)) {
                throw new IllegalStateException("query %d has results up to %s after all of them up to %s"
                        .formatted(chunk.queryId(), end, added));
            }
        }
    }
}
