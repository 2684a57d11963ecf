package io.bullpen.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TileSortTest {
    private static final String FRAME =
            "CREATE QUERY frame AS SELECT LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) FROM trades;";

    @Test
    void clustersTheKeysOfAnExchangeByTheColumnsThatTheyDetermine() throws IOException {
        List<String> lines = summarizePlan(FRAME + createWindows("symbol", 8) + createWindows("sector", 4));

        assertThat(lines).hasSize(2).noneMatch(line -> line.contains("TileSort"));
        assertThat(lines.getLast()).containsPattern("merge=\\[symbol, event order] cluster=\\[[^,]+] ");
    }

    @Test
    void sortsEachTileOnceForThePanesOfAnotherKey() throws IOException {
        List<String> lines = summarizePlan(FRAME + createWindows("symbol", 8) + createWindows("venue", 10));

        assertThat(lines.getLast()).contains("PaneAggregate=18, TileSort=1").doesNotContain("cluster");
    }

    @Test
    void sortsSourceRowsWithoutAnExchange() throws IOException {
        assertThat(summarizePlan(createWindows("sector", 10) + createWindows("venue", 10)))
                .singleElement()
                .asString()
                .contains("PaneAggregate=20, TileSort=2");
    }

    @Test
    void mergesByTheRoutingKeyForPanesAlone() throws IOException {
        String script = createWindows("symbol", 6).replace("two-phase", "key");

        assertThat(summarizePlan(script).getLast())
                .startsWith("Exchange routing=hash[symbol] merge=[symbol, event order] feeds");
    }

    @Test
    void sortsNothingForFewPanes() throws IOException {
        assertThat(summarizePlan(
                        FRAME + createWindows("symbol", 8) + createWindows("sector", 3) + createWindows("venue", 9)))
                .noneMatch(line -> line.contains("TileSort") || line.contains("cluster"));
    }

    /** Returns {@code count} queries by {@code key}, whose filters differ from all others. */
    private static String createWindows(String key, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> """
                        CREATE QUERY %1$s_%2$d WITH ('partitioning' = 'two-phase') AS SELECT SUM(quantity)
                        FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
                        JOIN symbols s USING (symbol) WHERE quantity > %3$d GROUP BY %1$s, window_start, window_end;
                        """.formatted(key, index, index + 100 * key.charAt(1)))
                .collect(Collectors.joining());
    }

    private static List<String> summarizePlan(String script) throws IOException {
        TestCatalog catalog = new TestCatalog("");
        return Planner.summarizePlan(catalog.buildPlan(catalog.createQueries(script, 0)));
    }
}
