package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.HistoryEntry;
import io.bullpen.data.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryStatementsTest extends SessionFixture {
    @Test
    void recordsEachEffectiveStatementOnceWithoutSecrets() throws Exception {
        execute(CREATE_TRADES + ";" + CREATE_SYMBOLS + """
                ; INSERT INTO symbols VALUES ('A', 'secret', 1);
                CREATE USER ann PASSWORD 'a long secret';
                CREATE VIEW v AS SELECT * FROM trades;
                CREATE QUERY p AS SELECT ts FROM v;
                CREATE QUERY q AS SELECT ts FROM v;
                CREATE QUERY IF NOT EXISTS q AS SELECT ts FROM v;
                CREATE OR REPLACE QUERY q AS SELECT symbol FROM v;
                DROP QUERY p;
                DROP QUERY q PURGE""");
        assertFails("DROP TABLE trades", SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "view");

        assertThat(queryRows("SHOW HISTORY", "action", "kind", "name").reversed())
                .containsExactly(
                        "create|table|trades",
                        "create|table|symbols",
                        "update|table|symbols",
                        "create|user|ann",
                        "create|view|v",
                        "create|query|p",
                        "create|query|q",
                        "replace|query|q",
                        "drop|query|p",
                        "drop|query|q",
                        "purge|query|q");
        assertThat(queryRows("SHOW HISTORY"))
                .allMatch(row ->
                        row.startsWith("2027-01-08 00:00:") && row.contains("|analyst|") && !row.contains("secret"))
                .anyMatch(row -> row.endsWith("replace|query|q|SELECT symbol FROM v"));
    }

    @Test
    void boundsTheHistoryOfEachAction() throws Exception {
        execute("CREATE FUNCTION padding() RETURN '%s'; %s; INSERT INTO symbols VALUES ('A', 'B', 1)"
                .formatted("x".repeat(5_000), CREATE_SYMBOLS));
        execute("TRUNCATE symbols;".repeat(HistoryEntry.MAX_COUNT_PER_ACTION));

        List<String> details = queryRows("SHOW HISTORY", "detail");
        assertThat(details)
                .hasSize(HistoryEntry.MAX_COUNT_PER_ACTION + 2)
                .noneMatch(detail -> detail.endsWith("added: 1"));
        assertThat(details.getLast()).hasSize(HistoryEntry.MAX_DETAIL_LENGTH).endsWith("x\u2026");
    }

    @Test
    void describesPublishingDefinitionBesidePendingOne() throws Exception {
        String oldSql = "SELECT symbol FROM trades";
        String newSql = "SELECT COUNT(*) OVER (ORDER BY ts ROWS UNBOUNDED PRECEDING) AS total FROM trades";
        execute(CREATE_TRADES + "; CREATE QUERY q AS " + oldSql);
        assertThat(queryRows("DESCRIBE q")).noneMatch(row -> row.startsWith("pending"));

        control.earliestCutsByDataflow.put(getDataflow("q").id(), toNanos(1_000));
        execute("CREATE OR REPLACE QUERY q AS " + newSql);
        assertThat(queryRows("DESCRIBE q"))
                .containsSubsequence(
                        "column|symbol|VARCHAR NOT NULL",
                        "property|sql|" + oldSql,
                        "pending column|total|BIGINT NOT NULL",
                        "pending property|sql|" + newSql);
    }
}
