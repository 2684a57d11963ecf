package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Translates queries against the workloads' schema and a stream with every type. */
final class TestQueries {
    private static final String EXTRA_SCHEMA = """
            CREATE TABLE events (b BOOLEAN, i INT, l BIGINT, d DOUBLE, m DECIMAL(10, 2), s VARCHAR, t TIMESTAMP(3),
              WATERMARK FOR t AS t) WITH ('topic' = 'events', 'format' = 'json');
            CREATE TABLE quotes (symbol VARCHAR, bid DECIMAL(18, 4), ask DECIMAL(18, 4), quote_time TIMESTAMP(6),
              WATERMARK FOR quote_time AS quote_time) WITH ('topic' = 'quotes', 'format' = 'json');
            CREATE TABLE cancels (trade_id BIGINT, cancel_time TIMESTAMP(6), WATERMARK FOR cancel_time AS cancel_time)
              WITH ('topic' = 'cancels', 'format' = 'json');
            CREATE TABLE pairs (i INT, s VARCHAR, label VARCHAR NOT NULL, PRIMARY KEY (s, i));
            """;

    static final List<Table> TABLES = parseScript(readFile("workloads/schema.sql") + EXTRA_SCHEMA).stream()
            .map(statement -> ((Statement.CreateTable) statement).table())
            .toList();

    private TestQueries() {}

    static String readFile(String repositoryPath) {
        try {
            return Files.readString(Path.of("../..", repositoryPath));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    static List<Statement> parseScript(String script) {
        return SqlScript.splitStatements(script).stream()
                .map(StatementParser::parseStatement)
                .toList();
    }

    static LogicalPlan translateQuery(String sql) {
        return QueryTranslator.translateQuery(SqlText.of(sql), TABLES);
    }

    /** Asserts that {@code action} fails at the character that follows the caret in {@code markedSql}. */
    static void assertError(String markedSql, String code, String message, Consumer<String> action) {
        assertThatThrownBy(() -> action.accept(markedSql.replace("^", "")))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(QueryException.class, error -> {
                    assertThat(error.getState().getCode()).as(markedSql).isEqualTo(code);
                    assertThat(error.getPosition()).as(markedSql).isEqualTo(markedSql.indexOf('^') + 1);
                });
    }
}
