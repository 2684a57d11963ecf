package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.faults.fixture.SuccessionFixture;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuerySuccessionTest extends SuccessionFixture implements ClusterInternals {
    @ParameterizedTest
    @ValueSource(strings = {"-COUNT(*)", "SUM(CHAR_LENGTH(name))"})
    void replacesAFailedQueryInADryRun(String aggregate) {
        execute("CREATE QUERY actual AS " + TOTALS);
        runFeed(3000);
        cluster.getProcess("worker").delayCommits("bullpen.state", 60_000);
        runFeed(3000);
        cluster.getProcess("worker").delayCommits("", 0);
        failQuery();
        runFeed(3000);
        Catalog before = getCatalog();
        var statement = (Statement.CreateQuery) StatementParser.parseStatement(
                SqlText.of("CREATE OR REPLACE QUERY actual AS " + TOTALS.replace("COUNT(*)", aggregate)));

        simulator.awaitResult(cluster.editCatalog(
                editor -> editor.createDryRun().createQueries(List.of(statement), SimulatedCluster.USER, _ -> {})));

        assertThat(getCatalog().queries()).isEqualTo(before.queries());
    }

    @Test
    void distinguishesAStoredRankingThatBeginsWithPartialWindows() {
        execute("""
                CREATE QUERY ranked AS SELECT name FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY name) = 1""");
        RowTopNNode top = getProgress("ranked").entry().query().plan().listNodes().stream()
                .filter(RowTopNNode.class::isInstance)
                .map(RowTopNNode.class::cast)
                .findFirst()
                .orElseThrow();
        List<LogicalPlan> plans = Stream.of(false, true)
                .map(awaitsInput -> new RowTopNNode(
                        top.input(),
                        top.window(),
                        top.keys(),
                        top.order(),
                        top.limit(),
                        top.columns(),
                        top.windowStart(),
                        top.windowEnd(),
                        top.rank(),
                        top.function(),
                        awaitsInput))
                .map(node -> new LogicalPlan(new ProjectNode(node, List.of()), List.of()))
                .toList();

        assertThat(plans.getFirst().isEquivalentTo(plans.getLast())).isFalse();
    }
}
