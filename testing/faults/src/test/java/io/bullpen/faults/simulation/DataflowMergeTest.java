package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SavedState;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.fixture.CatchUpFixture;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataflowMergeTest extends CatchUpFixture implements ClusterInternals {
    @Test
    void savesTheStateOfAQueryThatIsSuspendedAtItsMerge() {
        startCluster("off");
        runFeed(5000);
        simulator.runFor(5000);
        // A merge that has just completed defers the next one until after the suspension.
        execute("CREATE QUERY other WITH ('start' = 'earliest') AS SELECT name FROM events");
        simulator.runUntil(() -> getCatalog().dataflows().size() == 1, 10_000);
        runFeed(300);
        execute("CREATE QUERY limited WITH ('start' = 'earliest', 'max-state' = '1 B') AS " + TOTALS);
        cluster.getProcess("worker").delayCommits("bullpen.state", 1500);
        simulator.runFor(5000);
        cluster.getProcess("worker").delayCommits("bullpen.state", 0);
        simulator.runFor(20_000);
        assertThat(getCatalog().listMerges(getDataflowId("limited")))
                .anyMatch(merge ->
                        merge.timeNanos() == getProgress("limited").entry().endNanos());

        runFeed(5000);
        execute("ALTER QUERY limited RESUME WITH ('max-state' = 'unlimited')");
        runFeed(8000);

        assertOutputEqualsReference();
        assertThat(readResults("limited")).isEqualTo(readResults("totals"));
    }

    @Test
    void keepsALiveQueryOutOfAPrimaryThatIsBehind() {
        startCluster("off");
        runFeed(3000);
        delayOutput("totals", 200_000);
        // Until the primary is 2 s behind, a merge into it is allowed.
        runFeed(3000);
        execute("CREATE QUERY fast WITH ('start' = 'earliest') AS " + TOTALS);
        for (int second = 0; second < 190; second++) {
            runFeed(100);
            simulator.runFor(900);
        }

        assertThat(getDataflowId("fast")).isNotEqualTo(getDataflowId("totals"));

        delayOutput("totals", 0);
        runFeed(30_000);
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void leavesNoHiddenQueryIfTheLeaderFailsDuringAPurge(int transactionCount) {
        startCluster("off");
        runFeed(3000);
        execute("CREATE OR REPLACE QUERY totals AS " + TOTALS.replace("PARTITION BY name", ""));
        assertThat(getCatalog().dataflows()).hasSize(2);
        long version = getCatalog().version();

        var _ = startPurge("totals");
        assertThat(simulator.runUntil(() -> getCatalog().version() >= version + transactionCount, 5000))
                .isTrue();
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);

        assertThat(getCatalog().queries().isEmpty())
                .isEqualTo(CatalogLookup.findQuery(getCatalog(), "totals").isEmpty())
                .isEqualTo(getCatalog().history().getLast().action() == HistoryEntry.Action.DROP);
    }

    @Test
    void deletesTheTopicOfAPurgeThatTheHistoryLists() {
        startCluster("off");
        runFeed(3000);
        simulator.awaitResult(startPurge("totals"));

        var _ = cluster.executeStatement("DROP QUERY totals PURGE");
        assertThat(simulator.runUntil(
                        () -> getCatalog().history().getLast().action() == HistoryEntry.Action.PURGE, 5000))
                .isTrue();
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);

        assertThat(log.listOffsets("bullpen.results.totals"))
                .as("partitions of the purged topic")
                .isEmpty();
    }

    @Test
    void listsAnInterruptedPurgeAsIncomplete() {
        startCluster("off");
        runFeed(3000);
        simulator.awaitResult(startPurge("totals"));
        int entryCount = getCatalog().history().size();

        var _ = cluster.executeStatement("DROP QUERY totals PURGE");
        assertThat(simulator.runUntil(() -> getCatalog().history().size() > entryCount, 5000))
                .isTrue();
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(15_000);
        execute("DROP QUERY totals PURGE");

        assertThat(getCatalog().history().stream()
                        .skip(entryCount)
                        .map(entry -> entry.action().name()))
                .containsExactly("INCOMPLETE_PURGE", "PURGE");
    }

    @Test
    void mergesADataflowWhileTheMergesOfAnEarlierOneTimeOut() {
        startCluster("off");
        runFeed(5000);
        execute("CREATE QUERY slow WITH ('start' = 'earliest') AS " + TOTALS);
        cluster.getProcess("worker").delayCommits("bullpen.state." + getDataflowId("slow") + ".", 9000);
        runFeed(3000);
        execute("CREATE QUERY fast WITH ('start' = 'earliest') AS " + TOTALS);

        runFeed(30_000);

        assertThat(getState("slow")).isEqualTo("catching-up");
        assertOutputIsCurrent("fast");
    }

    /** Slow commits keep the latency of the primary high, as a loaded machine does. */
    @Test
    void mergesResumedQueriesAfterTheDeferralUnderLastingLatency() {
        startCluster("off");
        List<String> queries = List.of("first", "second", "third");
        queries.forEach(query -> execute("CREATE QUERY %s AS %s".formatted(query, TOTALS)));
        runFeed(3000);
        queries.forEach(query -> log.setWritable("bullpen.results." + query, false));
        runFeed(10_000);
        queries.forEach(query -> log.setWritable("bullpen.results." + query, true));
        cluster.getProcess("worker").delayCommits("bullpen.output." + getDataflowId("totals") + ".", 700);
        runFeed(3000);
        queries.forEach(query -> execute("ALTER QUERY %s RESUME".formatted(query)));

        runFeed(150_000);
        for (String query : queries) {
            assertThat(getDataflowId(query)).isNotEqualTo(getDataflowId("totals"));
            assertThat(countRecords("bullpen.results." + query))
                    .isGreaterThanOrEqualTo(countRecords("bullpen.results.totals") - 20);
        }
        runFeed(60_000);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
    }

    @Test
    void endsAStoredVersionThatHasNeitherAnEndNorASuccessor() {
        startCluster("off");
        runFeed(3000);
        QueryEntry hidden = getProgress("totals").entry().retire();

        simulator.awaitResult(cluster.findLeader().orElseThrow().recordChanges(_ -> List.of(hidden)));
        runFeed(5000);

        assertThat(getCatalog().queries()).isEmpty();
    }

    @Test
    void readsTheSavedStateThatWasWrittenLastWhateverItsGeneration() {
        startCluster("off");
        QueryEntry entry = getProgress("totals").entry();
        LogWriter writer = simulator.awaitResult(client.openWriter("test"));
        for (PositionLog.SavedPart part : List.of(createPart(5, 0, 2), createPart(5, 1, 2), createPart(1, 0, 1))) {
            simulator.awaitResult(writer.commit(List.of(
                    PositionLog.encodeProgress(Namespace.DEFAULT, entry.query().id(), part))));
        }

        SavedState saved = simulator.awaitResult(PositionLog.readSavedState(client, Namespace.DEFAULT, entry));

        assertThat(saved.checkpoint().taskStates())
                .containsExactly(List.of(createPart(1, 0, 1).file()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600})
    void keepsALiveQueryOutOfAPrimaryThatHasJustStalled(int stallDelayMillis) {
        startCluster("off");
        runFeed(9000);
        execute("CREATE QUERY fast WITH ('start' = 'earliest') AS " + TOTALS);
        runFeed(stallDelayMillis);
        assertThat(getCatalog().listMerges(getDataflowId("totals"))).isEmpty();

        delayOutput("totals", STALL_MILLIS);
        runFeed(10_000);

        assertThat(getDataflowId("fast")).isNotEqualTo(getDataflowId("totals"));
    }

    private static PositionLog.SavedPart createPart(int generation, int task, int taskCount) {
        var file = new Checkpoint.StateFile(generation + "." + task, task, new OffsetRange(0, 1), 1);
        return new PositionLog.SavedPart(generation, task, taskCount, file, List.of(), Map.of(), List.of());
    }
}
