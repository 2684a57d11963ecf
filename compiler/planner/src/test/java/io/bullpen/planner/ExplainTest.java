package io.bullpen.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.cost.StreamStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Explains each query of a script beside the others, and compares the text with a golden file. The Maven option
 * {@code -DupdateGoldenFiles} rewrites those files.
 */
class ExplainTest {
    private static final PlanChoices SPLIT_SYMBOLS = PlanChoices.NONE.withKeySplits(List.of(
            new KeySplit("symbol", List.of(new KeySplit.SplitKey("A", 0.5), new KeySplit.SplitKey("B", 0.08)))));
    private static final Path DIRECTORY = Path.of("src", "test", "resources", "explain");

    @Test
    void keepsLiteralWithLineBreakOnLineOfItsOperator() throws IOException {
        List<StandingQuery> queries = new TestCatalog("")
                .createQueries("CREATE QUERY q AS SELECT symbol FROM trades WHERE symbol <> 'a\r\nb'", Long.MIN_VALUE);
        PlanningContext context = new PlanningContext(
                queries.getFirst().plan().findStream(), queries, PlanChoices.NONE, StreamStatistics.ASSUMED);

        assertThat(Planner.explainQuery(queries.getFirst(), context, Map.of()).lines())
                .anyMatch(line -> line.contains("Filter") && line.contains("'a\\r\\nb'"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sharing",
                "watchlists",
                "errors",
                "strategies",
                "stacked",
                "partitioned",
                "started",
                "split",
                "keyed",
                "joins",
                "changes",
                "split-join"
            })
    void matchesGoldenFile(String name) throws IOException {
        TestCatalog catalog = new TestCatalog(name.equals("partitioned") ? ", 'partitioned-by' = 'symbol'" : "");
        List<StandingQuery> queries = catalog.createQueries(
                Files.readString(DIRECTORY.resolve(name + ".sql")),
                name.equals("started") ? 1_500_000_000 : Long.MIN_VALUE);
        PlanningContext context = new PlanningContext(
                queries.getFirst().plan().findStream(),
                queries,
                name.startsWith("split") ? SPLIT_SYMBOLS : PlanChoices.NONE,
                StreamStatistics.ASSUMED);
        String actual = queries.stream()
                .map(query -> "== " + query.name() + "\n" + Planner.explainQuery(query, context, Map.of()))
                .collect(Collectors.joining("\n"));

        Path goldenFile = DIRECTORY.resolve(name + ".txt");
        if (Boolean.getBoolean("updateGoldenFiles")) {
            Files.writeString(goldenFile, actual);
        }
        assertThat(actual).isEqualTo(Files.readString(goldenFile));
    }
}
