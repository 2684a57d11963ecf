package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.Simulator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Deletes result topics, revokes the permission to write them or stops their replicas, and later resumes the queries that have failed. */
final class ResultTopicFaults {
    private static final int MAX_FAULT_MILLIS = 5000;

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final Set<String> affectedTopics = new HashSet<>();
    private final Set<String> deletedTopics = new HashSet<>();

    ResultTopicFaults(Simulator simulator, SimulatedCluster cluster, SimulatedClient client) {
        this.simulator = simulator;
        this.cluster = cluster;
        this.client = client;
    }

    /** Spares the first query, whose complete output shows that the others fail alone. */
    void injectFault() {
        RandomGenerator random = simulator.getRandom();
        List<QueryEntry> candidates = cluster.findLeader().stream()
                .flatMap(leader ->
                        leader.getCatalog().queries().values().stream().skip(1))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        QueryEntry entry = candidates.get(random.nextInt(candidates.size()));
        SimulatedLog log = cluster.getLog();
        int durationMillis = random.nextInt(MAX_FAULT_MILLIS);
        affectedTopics.add(entry.topic());
        if (random.nextInt(3) == 0 && deletedTopics.add(entry.topic())) {
            log.deleteTopic(entry.topic());
        } else if (random.nextBoolean()) {
            log.setAvailable(entry.topic(), false);
            simulator.schedule(2L * durationMillis, () -> log.setAvailable(entry.topic(), true));
        } else {
            log.setWritable(entry.topic(), false);
            simulator.schedule(durationMillis, () -> log.setWritable(entry.topic(), true));
        }
        for (int delayMillis : List.of(durationMillis, durationMillis + MAX_FAULT_MILLIS)) {
            simulator.schedule(
                    delayMillis, () -> client.resumeQuery(entry.query().name()));
        }
    }

    /** The verifier accepts the output of a failed query, so it would not notice an exception in an operator. */
    void checkFailureCauses(Catalog catalog) {
        for (QueryFailure failure : catalog.failures()) {
            if (!failure.causesIsolation()
                    && (!affectedTopics.contains(failure.topic())
                            || !failure.reason().contains(failure.topic()))) {
                throw new AssertionError("the query of %s failed: %s".formatted(failure.topic(), failure.reason()));
            }
        }
    }

    /** Returns the queries to verify. A query that wrote nothing after the deletion of its topic has not noticed it. */
    Catalog omitUnrecordedLosses(Catalog catalog) {
        return catalog.apply(catalog.queries().values().stream()
                .filter(entry -> deletedTopics.contains(entry.topic()) && !hasRecordedDeletion(catalog, entry.topic()))
                .<CatalogChange>map(
                        entry -> new CatalogChange.RemoveQuery(entry.query().id()))
                .toList());
    }

    private static boolean hasRecordedDeletion(Catalog catalog, String topic) {
        return catalog.failures().stream()
                .anyMatch(failure -> failure.topicDeleted() && failure.topic().equals(topic));
    }
}
