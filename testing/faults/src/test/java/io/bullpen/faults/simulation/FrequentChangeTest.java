package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table that changes many times per step, under a join that follows a pane and one that does not. */
class FrequentChangeTest extends ClusterFixture implements ClusterInternals {
    private static final String REVISIONS = "SELECT name, revision FROM events JOIN names USING (name)";

    private final List<CompletableFuture<RowEdit>> edits = new ArrayList<>();

    FrequentChangeTest() {
        super(1 << 24);
    }

    @BeforeEach
    void createQueries() {
        startClusterWithoutQuery("off");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, revision VARCHAR, note VARCHAR)");
        execute("CREATE QUERY revisions AS " + REVISIONS);
        execute("""
                CREATE QUERY by_name AS SELECT name, window_end, COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND)) GROUP BY name, window_start, window_end
                """);
        execute("""
                CREATE QUERY by_revision AS SELECT revision, window_end, COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND)) e JOIN names s ON e.name = s.name
                GROUP BY revision, window_start, window_end
                """);
        runFeed(2000);
    }

    @Test
    void sharesTransactionsAndAddsFewSteps() {
        long idleStepCount = countSteps(() -> runFeed(5000));
        long firstVersion = getCatalog().version();

        long stepCount = countSteps(() -> runFeedWithChanges(5000, 20, ""));

        edits.forEach(simulator::awaitResult);
        assertThat(edits).hasSize(1000);
        assertThat(getCatalog().version() - firstVersion).isLessThan(250);
        assertThat(stepCount).isLessThan(idleStepCount * 3 / 2);
        assertOutputIsCurrent("by_revision");
        assertOutputEqualsReference();
    }

    @Test
    void joinsTheSameVersionsAfterARecoveryAndInAReplay() {
        for (int round = 0; round < 6; round++) {
            runFeedWithChanges(300, 2, "");
            runFeed(700);
        }
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 2);
        runFeedWithChanges(15_000, 1, "");
        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS " + REVISIONS);
        runFeed(10_000);

        assertThat(readResults("replay")).hasSizeGreaterThan(400);
        assertOutputEqualsReference();
    }

    @Test
    void searchesTheSameVersionsAfterARecoveryAndAReplacement() {
        String matches =
                "SELECT e.name, s.name AS other_name, s.revision FROM events e JOIN names s ON s.note = e.name";
        String counts = """
                SELECT name, window_end, COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
                WHERE %s EXISTS (SELECT 1 FROM names WHERE note = 'k0' AND revision LIKE '%%7') GROUP BY name, window_start, window_end
                """;
        execute("CREATE QUERY matches AS " + matches);
        execute("CREATE QUERY counts AS " + counts.formatted(""));
        Runnable changeRows = () -> IntStream.range(0, 60).forEach(_ -> {
            int number = edits.size();
            submitEdit(
                    RowEdit.of(false, List.of(), List.of(List.of("n" + number % 7, "r" + number, "k" + number % 3))));
            runFeed(100);
        });

        changeRows.run();
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 2);
        changeRows.run();
        execute("CREATE OR REPLACE QUERY counts AS " + counts.formatted("NOT"));
        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS " + matches);
        changeRows.run();
        runFeed(10_000);

        assertThat(readResults("matches")).hasSizeGreaterThan(1000);
        assertOutputIsCurrent("counts");
        assertOutputEqualsReference();
    }

    @Test
    void appliesScheduledChangesAtTheirTimesAmongOthersAndThroughFaults() {
        long startMillis = simulator.getEpochMillis();
        for (int seconds : List.of(20, 5, 12)) {
            RowEdit edit = RowEdit.of(false, List.of(), List.of(List.of("k1", "at" + seconds, "")));
            simulator.awaitResult(scheduleEdit(startMillis + 1000L * seconds, edit));
        }
        for (int round = 0; round < 100; round++) {
            submitEdit(RowEdit.of(false, List.of(), List.of(List.of("k0", "r" + round, ""))));
            runFeed(100);
        }
        edits.forEach(simulator::awaitResult);
        for (String node : List.of("coordinator", "worker")) {
            cluster.getProcess(node).kill();
            cluster.restartNode(node);
        }
        runFeed(20_000);

        assertThat(readResults("revisions"))
                .filteredOn(row -> row.contains("at5"))
                .hasSize(70);
        assertThat(readResults("revisions"))
                .filteredOn(row -> row.contains("at12"))
                .hasSize(80);
        assertThat(getTable().schedule()).isEmpty();
        assertThat(getTable().getNewestVersion().streamRows().map(row -> row.get(1)))
                .containsExactlyInAnyOrder("r99", "at20");
        assertThatThrownBy(() -> simulator.awaitResult(
                        scheduleEdit(startMillis + 21_000, RowEdit.of(true, List.of(), List.of()))))
                .hasMessageContaining("effective_time has passed");
        assertOutputEqualsReference();
    }

    /** The changes add twice as much as the limit allows. */
    @Test
    void freesOldVersionsAndRefusesAStartThatNeedsThem() {
        runFeedWithChanges(60_000, 1, "x".repeat(40_000));

        edits.forEach(simulator::awaitResult);
        assertThat(getTable().oldestNanos()).isGreaterThan(Long.MIN_VALUE);
        assertThatThrownBy(() -> execute("CREATE QUERY replay WITH ('start' = '%s') AS %s"
                        .formatted(Instant.ofEpochMilli(simulator.getEpochMillis() - 55_000), REVISIONS)))
                .hasMessageContaining("have been freed");
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 2);
        runFeed(15_000);
        assertOutputIsCurrent("by_revision");
    }

    @Test
    void showsNoPartOfALargeChangeThatItsLeaderHasAbandoned() {
        List<List<Object>> rows = IntStream.range(0, 25)
                .mapToObj(index -> List.<Object>of("k" + index, "large", "x".repeat(100_000) + index))
                .toList();
        submitEdit(RowEdit.of(false, List.of(), rows));
        while (getTable().changes().isEmpty() && !edits.getLast().isDone()) {
            simulator.runFor(1);
        }

        cluster.getProcess("coordinator").kill();
        cluster.startCoordinator("coordinator");
        runFeed(10_000);
        assertThat(getTable().getNewestVersion().getRowCount()).isZero();
        runFeedWithChanges(2000, 1, "");

        assertThat(getTable().getNewestVersion().getRowCount()).isEqualTo(2);
        assertThat(readResults("revisions")).isNotEmpty().noneMatch(row -> row.contains("large"));
        assertOutputEqualsReference();
    }

    private ReferenceEntry getTable() {
        return getCatalog().references().get("names");
    }

    private void runFeedWithChanges(int durationMillis, int changesPerEvent, String note) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            for (int index = 0; index < changesPerEvent; index++) {
                int number = edits.size();
                submitEdit(
                        RowEdit.of(false, List.of(), List.of(List.of("k" + number % 2, "r" + number, note + number))));
            }
            runFeed(100);
        }
    }

    private void submitEdit(RowEdit edit) {
        edits.add(cluster.editCatalog(editor -> editor.editRows("names", _ -> edit, SimulatedCluster.USER, _ -> {})));
    }

    private CompletableFuture<RowEdit> scheduleEdit(long timeMillis, RowEdit edit) {
        return cluster.editCatalog(editor ->
                editor.scheduleEdit("names", timeMillis * 1_000_000, _ -> edit, SimulatedCluster.USER, _ -> {}));
    }

    private long countSteps(Runnable action) {
        long previousCount = getStepCount();
        action.run();
        return getStepCount() - previousCount;
    }

    private long getStepCount() {
        return cluster.findLeader()
                .orElseThrow()
                .getStatus()
                .workers()
                .getFirst()
                .tasks()
                .getFirst()
                .metrics()
                .get(TaskMetric.STEPS);
    }
}
