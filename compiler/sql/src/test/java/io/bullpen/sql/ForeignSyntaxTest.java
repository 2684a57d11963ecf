package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The syntax of other SQL dialects must be refused, never run with another meaning. */
class ForeignSyntaxTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "^ANTI",
                "^SEMI",
                "^ASOF",
                "^ASOF LEFT",
                "^ANY LEFT",
                "^ANTI LEFT OUTER",
                "LEFT ^ANTI",
                "LEFT ^SEMI",
                "^POSITIONAL",
                "^PASTE",
                "^ARRAY",
                "^GLOBAL",
                "^LT",
                "^SPLICE",
                "^EXCEPTION",
                "^LAST",
                "^TEMPORAL",
                "INNER ^HASH"
            })
    void refusesJoinModifier(String modifier) {
        for (String source : new String[] {"trades", "trades t", "\"trades\"", "(SELECT * FROM trades)"}) {
            TestQueries.assertError(
                    "SELECT price FROM %s %s JOIN symbols USING (symbol)".formatted(source, modifier),
                    "0A000",
                    "use JOIN or LEFT JOIN",
                    TestQueries::translateQuery);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT price FROM trades AS ^LEFT JOIN symbols USING (symbol) | 0A000 | double quotes
            SELECT i FROM events ^FINAL | 0A000 | remove the clause
            SELECT i FROM events ^EMIT CHANGES | 0A000 | remove the clause
            SELECT i FROM events ^TABLESAMPLE BERNOULLI (10) | 0A000 | remove the clause
            SELECT t ^AT TIME ZONE 'Asia/Tokyo' FROM events | 0A000 | FROM_UTC_TIMESTAMP
            SELECT s NOT ^RLIKE 'a' FROM events | 0A000 | REGEXP_LIKE
            SELECT i ^ISNULL FROM events | 0A000 | IS NULL
            SELECT ABS(i) ^NOTNULL, l FROM events | 0A000 | IS NOT NULL
            SELECT i * 1^_000 FROM events | 42601 | separators
            SELECT 0^x1F FROM events | 42601 | decimal digits
            SELECT i / 2^d FROM events | 42601 | suffix
            SELECT b^'01' FROM events | 42601 | typed literal
            SELECT i FROM events WHERE s IN ('a' ^'b') | 42601 | join strings
            SELECT DATE ^'2027-01-08 14:30' FROM events | 42601 | TIMESTAMP
            SELECT ^E'\\xC3\\xA9' FROM events | 42601 | unsupported escape
            SELECT ^E'\\U0001F600' FROM events | 42601 | unsupported escape
            SELECT ^CAST(d AS DECIMAL) FROM events | 42804 | DECIMAL(18, 4)
            SELECT ^SUBSTR(s, -3) FROM events | 22023 | RIGHT
            SELECT ^s ILIKE 'xX%' ESCAPE 'X' FROM events | 22023 | not a letter
            SELECT ^SUM(i) RESPECT NULLS OVER (ORDER BY t) FROM events | 0A000 | skips NULLs
            WITH a AS (SELECT i FROM events), ^a AS (SELECT l FROM events) SELECT * FROM a | 42601 | twice
            """)
    void refusesWithCorrection(String markedSql, String code, String correction) {
        TestQueries.assertError(markedSql, code, correction, TestQueries::translateQuery);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT TOP 5 i FROM events
            SELECT DISTINCT ON (s) i FROM events
            SELECT * EXCLUDE (i) FROM events
            SELECT * EXCEPT (i) FROM events
            SELECT * REPLACE (l AS i) FROM events
            SELECT i INTO copy FROM events
            SELECT i DIV 2 FROM events
            SELECT i // 2 FROM events
            SELECT i ** 2 FROM events
            SELECT i <=> l FROM events
            SELECT s[1] FROM events
            SELECT s COLLATE nocase FROM events
            SELECT s SIMILAR TO 'a' FROM events
            SELECT s RLIKE 'a' FROM events
            SELECT t AT TIME ZONE 'Asia/Tokyo' FROM events
            SELECT t + INTERVAL '1' MONTH FROM events
            SELECT CEIL(t TO HOUR) FROM events
            SELECT i BETWEEN SYMMETRIC 2 AND 1 FROM events
            SELECT i = ANY (1, 2) FROM events
            SELECT i > ALL (1, 2) FROM events
            SELECT CAST(s AS TIMESTAMP FORMAT 'YYYY') FROM events
            SELECT CAST(s AS INT ARRAY) FROM events
            SELECT SUM(i) OVER (ORDER BY t ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM events
            SELECT SUM(i) OVER (ORDER BY t GROUPS 2 PRECEDING) FROM events
            SELECT FIRST_VALUE(i ORDER BY l) FROM WINDOWS GROUP BY window_end
            SELECT MAX(i) WITHIN GROUP (ORDER BY l) FROM WINDOWS GROUP BY window_end
            SELECT MAX(i) FROM WINDOWS GROUP BY window_end, s WITH ROLLUP
            SELECT s, window_end, MAX(i) FROM WINDOWS GROUP BY ALL
            SELECT i FROM events MINUS SELECT i FROM events
            SELECT i FROM events PREWHERE (b)
            SELECT i FROM events FOR UPDATE
            SELECT i FROM events SAMPLE BY 1m
            SELECT i FROM events LATEST ON t PARTITION BY s
            SELECT price FROM trades NATURAL JOIN symbols
            SELECT price FROM trades OUTER JOIN symbols USING (symbol)
            SELECT price FROM trades RIGHT JOIN symbols USING (symbol)
            SELECT price FROM trades FULL JOIN symbols USING (symbol)
            SELECT price FROM trades CROSS JOIN symbols USING (symbol)
            SELECT price FROM trades STRAIGHT_JOIN symbols USING (symbol)
            SELECT price FROM trades CROSS APPLY symbols
            SELECT price FROM trades, symbols
            WITH RECURSIVE a AS (SELECT i FROM events) SELECT i FROM a
            """)
    void refusesUnsupportedSyntax(String sql) {
        String windows = "TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND)";

        assertThatThrownBy(() -> TestQueries.translateQuery(sql.replace("WINDOWS", windows)), sql)
                .isInstanceOf(QueryException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT price FROM trades AS anti JOIN symbols USING (symbol)",
                "SELECT price FROM trades \"anti\" JOIN symbols USING (symbol)",
                "SELECT lt.price FROM trades lt JOIN symbols USING (symbol)",
                "WITH last AS (SELECT * FROM trades) SELECT price FROM last JOIN symbols USING (symbol)",
                "SELECT final price FROM (SELECT price final, symbol, price sample FROM trades) JOIN symbols USING (symbol)"
            })
    void acceptsKeywordThatIsEvidentlyName(String sql) {
        assertThat(TestQueries.translateQuery(sql))
                .isEqualTo(TestQueries.translateQuery("SELECT price FROM trades JOIN symbols USING (symbol)"));
    }

    @Test
    void refusesDecimalColumnWithoutPrecision() {
        TestQueries.assertError(
                "CREATE TABLE limits (symbol VARCHAR, price ^NUMERIC, PRIMARY KEY (symbol))",
                "42601",
                "DECIMAL(18, 4)",
                TestQueries::parseScript);
    }
}
