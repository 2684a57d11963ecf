package io.bullpen.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.QueryException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExpectedRowsTest {
    private static final String BARS = """
            SELECT FIRST_VALUE(price) AS o, MAX(price) AS h, MIN(price) AS l, LAST_VALUE(price) AS c
            FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY symbol, window_start, window_end
            """;
    private static final String AVERAGE =
            "SELECT AVG(price) OVER (PARTITION BY symbol ORDER BY ts ROWS 2 PRECEDING) AS a FROM trades";

    private final StoredInput input = new StoredInput();

    @BeforeEach
    void appendExample() {
        input.appendExample();
    }

    @Test
    void computesDocumentedExample() {
        input.addQuery("bars", BARS);
        input.addQuery("average", AVERAGE);

        assertThat(listRows("bars")).containsExactly("{o:9,h:12,l:9,c:12}");
        assertThat(listRows("average"))
                .containsExactly("{a:9.000000}", "{a:9.500000}", "{a:10.000000}", "{a:11.000000}");
    }

    @Test
    void appliesStartAndEndTimes() {
        input.applyChange(new CatalogChange.AdvanceWatermarks(
                "trades", List.of(new SourcePoint(0, 4, 2_000_000_000), new SourcePoint(1, 3, 2_000_000_000))));
        input.addQuery("started_bars", BARS, 1, QueryEntry.NO_END);
        input.addQuery("ended_bars", BARS, 0, 1_999_999_999);
        input.addQuery("average", AVERAGE, 500_000_000, 1_300_000_000);

        assertThat(listRows("started_bars")).containsExactly("{o:14,h:15,l:14,c:15}");
        assertThat(listRows("ended_bars")).containsExactly("{o:9,h:12,l:9,c:12}");
        assertThat(listRows("average")).containsExactly("{a:11.000000}", "{a:11.500000}", "{a:12.333333}");
    }

    @Test
    void printsTheRowsOfEveryVersion() {
        input.addQuery("prices", "SELECT price FROM trades", Long.MIN_VALUE, 500_000_000);
        input.addQuery("prices", "SELECT -price AS debit FROM trades", 500_000_000, QueryEntry.NO_END);

        assertThat(listRows("prices")).containsExactly("{price:9}", "{price:10}", "{debit:-11}", "{debit:-12}");
    }

    @Test
    void namesUnknownQuery() {
        assertThatThrownBy(() -> listRows("bras"))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("\"bras\"");
    }

    private List<String> listRows(String queryName) {
        List<String> rows = new ArrayList<>();
        ExpectedRows.printRows(input.getStore(), input::getCatalog, queryName, row -> rows.add(row.replace("\"", "")));
        return rows;
    }
}
