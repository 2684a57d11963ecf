package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The PostgreSQL syntax that dashboards use on stored rows. */
class DashboardQueriesTest extends SessionFixture {
    @BeforeEach
    void createSymbols() throws InterruptedException {
        execute(CREATE_SYMBOLS);
        execute(
                "INSERT INTO symbols VALUES ('A', 'x', 1), ('B', 'x', 5), ('C', 'y', 3), ('D', NULL, 2), ('E', NULL, 4)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            SELECT DISTINCT ON (sector) symbol FROM symbols ORDER BY sector, lot DESC; E B C
            SELECT DISTINCT ON (sector) * FROM symbols ORDER BY sector DESC, 3 LIMIT 2; C|y|3 A|x|1
            SELECT DISTINCT ON (1) lot % 2 AS parity, lot AS size FROM symbols ORDER BY parity, size DESC; 0|4 1|5
            SELECT DISTINCT ON (sector, lot > 4) symbol FROM symbols; A B C D
            SELECT DISTINCT ON (COUNT(*)) sector FROM symbols GROUP BY 1 ORDER BY COUNT(*), MAX(lot) DESC; y x
            SELECT symbol FROM (SELECT DISTINCT ON (sector) * FROM symbols ORDER BY sector, lot DESC) t WHERE lot < 5 ORDER BY 1; C E
            WITH t AS (SELECT DISTINCT ON (sector) lot FROM symbols ORDER BY sector, lot) SELECT SUM(lot) FROM t; 6
            SELECT now()::date, current_date, (current_timestamp - INTERVAL '1 day')::date; 2027-01-08|2027-01-08|2027-01-07
            SELECT current_date FROM (SELECT 1 AS current_date); 1
            SELECT TIMESTAMP WITH TIME ZONE '2027-01-08 09:30:00-05'; 2027-01-08 14:30:00
            SELECT TIMESTAMPTZ '2027-01-08T09:30:00Z' = TIMESTAMP WITHOUT TIME ZONE '2027-01-08 09:30'; t
            """)
    void answersQuery(String sql, String expectedRows) throws InterruptedException {
        assertThat(String.join(" ", queryRows(sql))).isEqualTo(expectedRows);
    }

    @Test
    void refusesDistinctOnOverStream() throws InterruptedException {
        execute(CREATE_TRADES);
        assertFails(
                "SELECT DISTINCT ON (symbol) ts FROM trades LIMIT 1",
                SqlState.FEATURE_NOT_SUPPORTED,
                "unbounded state");
    }
}
