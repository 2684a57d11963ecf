package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.session.value.ValueText;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueryFailureTest extends ClusterFixture {
    private static final String TOPIC = "bullpen.results.sums";

    /** A step of this heap has at most 4,096 rows per reader. */
    QueryFailureTest() {
        super(1 << 24);
    }

    @BeforeEach
    void startTwoQueries() {
        startCluster("off");
        createSums("sums");
        execute("ALTER TABLE events SET ('checkpoint-interval' = '3 s')");
        runFeed(5500);
    }

    @Test
    void resumesWithoutGapOrDuplicateAfterARevokedPermission() {
        log.setWritable(TOPIC, false);
        assertFailsAlone("sums", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.computeEndNanos()).as("output beyond the checkpoint").isGreaterThan(failure.startNanos());

        execute("ALTER QUERY sums RESUME");
        assertFailsAlone("sums", "denies writes");

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void verifiesTheErrorsOfAResumedQueryWithAChosenTopic() {
        execute("""
                CREATE QUERY ratios WITH ('topic' = 'chosen', 'partitions' = '4') AS
                SELECT name, 1 / MOD(COUNT(*) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING), 2) AS ratio
                FROM events""");
        runFeed(5500);
        log.setWritable("chosen", false);
        assertFailsAlone("ratios", "denies writes");

        log.setWritable("chosen", true);
        execute("ALTER QUERY ratios RESUME");
        runFeed(10_000);
        assertOutputEqualsReference();
        // The rows of each of the two keys alternate between a result and an error.
        int difference = countRecords("chosen") - countRecords("bullpen.errors");
        assertThat(difference).isBetween(0, 2);
    }

    @Test
    void dividesNoPeersOfAnotherQueryAtAPositionInsideATimestamp() {
        int earlierCount = countRecords(TOPIC);
        IntStream.range(0, 30_000).forEach(_ -> appendEvent(0, 0));
        simulator.runFor(300);
        appendEvent(0, 0);
        appendEvent(1, 0);
        assertThat(simulator.runUntil(() -> countRecords(TOPIC) > earlierCount + 100, 5000))
                .isTrue();
        log.setWritable(TOPIC, false);
        assertFailsAlone("sums", "denies writes");
        QueryFailure failure = getCatalog().failures().getFirst();
        assertThat(failure.positions()).anyMatch(position -> position.roundUpToTime() > position.timeNanos());

        log.setWritable(TOPIC, true);
        execute("ALTER QUERY sums RESUME");
        execute("""
                CREATE QUERY peers WITH ('start' = '%s') AS
                SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time) AS total FROM events""".formatted(ValueText.formatTimestamp(failure.startNanos())));
        runFeed(10_000);
        assertOutputEqualsReference();
        assertThat(countRecords(TOPIC)).isEqualTo(countRecords("bullpen.results.totals"));
    }

    @Test
    void resumesOnANewTopicAfterItsDeletion() {
        log.deleteTopic(TOPIC);
        assertFailsAlone("sums", "its topic bullpen.results.sums was deleted");

        execute("ALTER QUERY sums RESUME");
        runFeed(10_000);
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
        VerificationReport report = OutputVerifier.verifyRecords(
                new SimulatedStore(log), getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);
        assertThat(report.rowCounts().get("sums")).isGreaterThan(250);
    }

    @Test
    void failsTheQueriesOfAllDeletedTopicsInOneGeneration() {
        List<String> names = List.of("a", "b", "c");
        names.forEach(this::createSums);
        runFeed(3000);
        names.forEach(name -> log.deleteTopic("bullpen.results." + name));

        names.forEach(name -> assertFailsAlone(name, "was deleted"));
        assertThat(getProgress("totals").progress().dataflow().generation().number())
                .isEqualTo(2);
    }

    @Test
    void finishesADropWhoseLastRowsCannotBeWritten() {
        cluster.getProcess("worker").delayCommits("bullpen.output", 500);
        runFeed(400);
        execute("DROP QUERY sums");
        log.deleteTopic(TOPIC);
        cluster.getProcess("worker").delayCommits("", 0);
        runFeed(5000);

        assertThat(getCatalog().queries()).hasSize(1);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    /** No SQL makes an operator throw, so the catalog gets a query whose result encoder has no partition to write. */
    @Test
    void failsOnlyTheQueryWhoseOperatorThrows() {
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 1);
        runFeed(5000);
        execute("CREATE QUERY broken AS SELECT name FROM events");
        QueryEntry entry = getProgress("broken").entry();
        StandingQuery valid = entry.query();
        StandingQuery broken = new StandingQuery(
                valid.id(), valid.name(), valid.plan(), valid.startNanos(), valid.strategy(), valid.format(), 0);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(entry.withState(broken, entry.transfer()))));

        assertFailsAlone("broken", "an operator failed with java.lang.");

        execute("DROP QUERY broken");
        runFeed(2000);
        assertThat(getCatalog().failures()).isEmpty();
        assertOutputIsCurrent("sums");
        assertOutputEqualsReference();
    }

    private void createSums(String name) {
        execute("""
                CREATE QUERY %s WITH ('partitions' = '4') AS
                SELECT name, SUM(CHAR_LENGTH(name)) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total
                FROM events""".formatted(name));
    }

    private void assertFailsAlone(String query, String expectedCause) {
        runFeed(5000);
        assertThat(getProgress(query).formatState()).isEqualTo("failed");
        assertThat(getProgress(query).explainState()).contains(expectedCause, "RESUME");
        assertOutputIsCurrent("totals");
    }
}
