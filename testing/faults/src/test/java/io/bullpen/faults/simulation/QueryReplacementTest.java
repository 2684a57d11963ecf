package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.faults.promise.QueryReplacementFixture;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.schema.RowEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a replaced query with the query {@code expected}, which has always had the new definition. */
class QueryReplacementTest extends QueryReplacementFixture implements ClusterInternals {
    private static final String DOUBLED = TOTALS.replace("COUNT(*)", "SUM(CHAR_LENGTH(name))");

    @Test
    void changesOnlyTheTextAndTheLimitsOfAnUnchangedPlan() {
        execute("CREATE QUERY expected AS " + TOTALS);
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(4000);
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        runFeed(8000);
        Catalog before = getCatalog();

        execute("CREATE OR REPLACE QUERY actual AS " + TOTALS);
        assertThat(getCatalog().queries()).isEqualTo(before.queries());
        String respelled = TOTALS.toLowerCase(Locale.ROOT);
        execute("CREATE OR REPLACE QUERY actual WITH ('max-state' = '1 GB') AS " + respelled);
        runFeed(2000);

        assertThat(getCatalog().nextId()).isEqualTo(before.nextId());
        assertThat(getSql("actual")).isEqualTo(respelled);
        assertThat(getProgress("actual").entry().limits().maxStateBytes()).isEqualTo(1 << 30);
        assertOutputEqualsReference();
        assertThat(readResults("actual")).isEqualTo(readResults("expected"));
    }

    static Stream<Arguments> listChangesThatKeepTheState() {
        String daily =
                "SELECT name, COUNT(*) AS total FROM CUMULATE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND,"
                        + " INTERVAL '1' DAY) GROUP BY name, window_start, window_end";
        return Stream.of(
                Arguments.of(TOTALS, TOTALS.replace("COUNT(*)", "-COUNT(*)")),
                Arguments.of(
                        TOTALS.replace(
                                "SELECT",
                                "SELECT LAG(event_time) OVER (PARTITION BY name ORDER BY event_time) AS previous,"),
                        TOTALS),
                Arguments.of(TOTALS + " WHERE name IN ('k0', 'k1')", TOTALS + " WHERE name = 'k1'"),
                Arguments.of(HELD, HELD.replace("SECOND(", "-SECOND(")),
                Arguments.of(daily, daily.replace("COUNT(*)", "-COUNT(*)")));
    }

    @ParameterizedTest
    @MethodSource("listChangesThatKeepTheState")
    void keepsValidStateWithoutTheSource(String oldSql, String newSql) {
        runBothDefinitions(oldSql, newSql);
        expireEvents(10);

        execute("CREATE OR REPLACE QUERY actual AS " + newSql);
        cluster.getProcess("worker").kill();
        cluster.startWorker("worker", 3);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertContinuesAsExpected();
    }

    static Stream<Arguments> listChangesThatNeedOtherState() {
        return Stream.of(
                Arguments.of(TOTALS, DOUBLED),
                Arguments.of(HELD, HELD.replace("SECOND(l", "SECOND(r")),
                Arguments.of("SELECT name FROM events", TOTALS),
                Arguments.of(TOTALS + " WHERE name = 'k0'", TOTALS + " WHERE name IN ('k0', 'k1')"),
                Arguments.of(TOTALS, TOTALS.replace("ROWS UNBOUNDED", "RANGE INTERVAL '1' MINUTE")));
    }

    @ParameterizedTest
    @MethodSource("listChangesThatNeedOtherState")
    void rebuildsOtherStateWhileTheOldDefinitionContinues(String oldSql, String newSql) {
        runBothDefinitions(oldSql, newSql);

        execute("CREATE OR REPLACE QUERY actual AS " + newSql);

        assertThat(getProgress("actual").entry().isRebuilding()).isTrue();
        assertOutputContinues();
        assertThat(getCatalog().dataflows()).hasSize(1);
        assertContinuesAsExpected();
        assertOutputEqualsReference();
    }

    static Stream<String> listQueriesWithBoundedHistory() {
        return Stream.of(
                TOTALS.replace("ROWS UNBOUNDED", "RANGE INTERVAL '2' SECOND"),
                TOTALS.replace("BY name", "BY name, DATE_TRUNC('minute', event_time - INTERVAL '15' SECOND)"));
    }

    @ParameterizedTest
    @MethodSource("listQueriesWithBoundedHistory")
    void rebuildsABoundedHistoryFromTheRetainedRecords(String newSql) {
        runBothDefinitions(TOTALS, newSql);
        new CatalogMaintenance(simulator, cluster, _ -> {}).recordMarks();
        runFeed(70_000);
        expireEvents(10);

        execute("CREATE OR REPLACE QUERY actual AS " + newSql);

        assertOutputContinues();
        assertContinuesAsExpected();
    }

    @Test
    void switchesAlthoughTheMergeTimesOut() {
        runBothDefinitions(TOTALS, DOUBLED);
        execute("CREATE OR REPLACE QUERY actual AS " + DOUBLED);
        cluster.getProcess("worker")
                .delayCommits("bullpen.state." + getProgress("actual").entry().dataflowId(), 60_000);

        runFeed(15_000);

        assertContinuesAsExpected();
        assertThat(getCatalog().dataflows()).hasSize(2);
        assertOutputEqualsReference();
    }

    @Test
    void switchesAtAWindowBoundaryAlthoughTheMergeTimesOut() {
        String bars = """
                SELECT name, SUM(row_count) OVER (PARTITION BY name ORDER BY window_time) AS bar_total FROM (
                  SELECT name, window_time, COUNT(*) AS row_count
                  FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '20' SECOND)
                  GROUP BY name, window_start, window_end, window_time)""";
        runBothDefinitions(TOTALS, bars);
        execute("CREATE OR REPLACE QUERY actual AS " + bars);
        cluster.getProcess("worker")
                .delayCommits("bullpen.state." + getProgress("actual").entry().dataflowId(), 60_000);

        runFeed(40_000);

        assertThat(getCatalog().dataflows()).hasSize(2);
        assertOutputIsCurrent("expected");
        assertThat(readResults("actual"))
                .filteredOn(row -> row.contains("bar_total"))
                .hasSize(2)
                .isSubsetOf(readResults("expected"));
        assertOutputEqualsReference();
    }

    @Test
    void abandonsARebuildWhenTheOldDefinitionIsRestored() {
        runBothDefinitions(TOTALS, TOTALS);
        execute("CREATE OR REPLACE QUERY actual AS " + DOUBLED);

        execute("CREATE OR REPLACE QUERY actual AS " + TOTALS);
        runFeed(2000);

        assertThat(getCatalog().dataflows()).hasSize(1);
        assertOutputEqualsReference();
        assertThat(readResults("actual")).isEqualTo(readResults("expected"));
    }

    @Test
    void dropsATableThatOnlyAReplacedDefinitionRead() {
        execute("CREATE TABLE old_names (name VARCHAR PRIMARY KEY)");
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0")));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("old_names", _ -> edit, SimulatedCluster.USER, _ -> {})));
        execute("CREATE QUERY joined AS SELECT e.name FROM events e JOIN old_names n ON e.name = n.name");
        runFeed(3000);
        execute("CREATE OR REPLACE QUERY joined AS SELECT name FROM events");
        assertThatThrownBy(() -> execute("DROP TABLE old_names")).hasMessageContaining("replaced version");
        runFeed(15_000);

        execute("DROP TABLE old_names");

        assertThat(getCatalog().references()).doesNotContainKey("old_names");
        assertThat(CatalogLookup.listTables(getCatalog())).hasSize(1);
        execute("CREATE TABLE old_names (id INT PRIMARY KEY)");
        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        runFeed(10_000);
        assertOutputEqualsReference();

        execute("DROP QUERY joined");
        runFeed(5000);
        assertThat(getCatalog().references()).containsOnlyKeys("old_names");
    }

    @Test
    void refusesToLoseStateUnlessEmptyStateIsRequested() {
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(6000);
        expireEvents(10);
        // The start of this query must not pass for the beginning of the topic.
        execute("CREATE QUERY later WITH ('start' = 'earliest') AS SELECT name FROM events");
        Catalog before = getCatalog();

        assertThatThrownBy(() -> execute("CREATE OR REPLACE QUERY actual AS " + DOUBLED))
                .hasMessageContaining("WITH ('state' = 'empty')");
        assertThat(getCatalog().queries()).isEqualTo(before.queries());
        execute("CREATE OR REPLACE QUERY actual WITH ('state' = 'empty') AS " + DOUBLED.replace("total", "restarted"));
        runFeed(2000);

        assertThat(readResults("actual")).contains("{\"name\":\"k0\",\"restarted\":2}");
        assertThat(getProgress("actual").entry().options()).isEmpty();
    }

    private void assertOutputContinues() {
        for (int second = 0; second < 8; second++) {
            int previousCount = countRecords("bullpen.results.actual");
            runFeed(1000);
            assertThat(countRecords("bullpen.results.actual")).isGreaterThan(previousCount);
        }
    }

    private void assertContinuesAsExpected() {
        simulator.runFor(8000);
        List<String> earlierActual = readResults("actual");
        List<String> earlierExpected = readResults("expected");
        runFeed(3000);
        simulator.runFor(1000);
        assertThat(readResultsAfter("actual", earlierActual))
                .isNotEmpty()
                .isEqualTo(readResultsAfter("expected", earlierExpected));
    }

    private List<String> readResultsAfter(String query, List<String> earlier) {
        List<String> results = new ArrayList<>(readResults(query));
        earlier.forEach(results::remove);
        return results;
    }
}
