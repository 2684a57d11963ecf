package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.SqlState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Known values of the functions whose rules the engine and the reference both take from the binder. */
class FunctionResultsTest extends SessionFixture {
    @BeforeEach
    void createTable() throws InterruptedException {
        execute("""
                CREATE TABLE points (x INT PRIMARY KEY, y DECIMAL(5, 1), label VARCHAR);
                INSERT INTO points VALUES (1, 3, 'b'), (2, 5, 'a'), (3, 7, NULL), (10, 21, 'c'), (20, NULL, 'd')
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            MEDIAN(y), MEDIAN(x), PERCENTILE(y, 1.0 / 4); 6.000000|3.000000|4.5
            PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY y DESC)::int; 10
            PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY y), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY y DESC); 5.0|7.0
            PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY label), PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY label DESC); a|d
            ARG_MAX(label, y), MIN_BY(label, x / 5), ARG_MAX(label, y) FILTER (WHERE x < 5); c|a|a
            CORR(y, x), CORR(-y, x), REGR_SLOPE(y, x), COVAR_POP(y, x), CORR(y, 1); 1.0|-1.0|2.0|25.0|NULL
            MEDIAN(y) FILTER (WHERE x > 10), COVAR_SAMP(y, x) FILTER (WHERE x = 1); NULL|NULL
            """)
    void computesAggregates(String items, String expectedRow) throws InterruptedException {
        assertThat(queryRows("SELECT " + items + " FROM points")).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            REGEXP_EXTRACT('BRK.B', '\\.(.)', 1), REGEXP_EXTRACT('BRK', '\\.'), REGEXP_EXTRACT('ab', '(x)?b'); B|NULL|b
            REGEXP_REPLACE('a1b22', '([a-z])(\\d+)', '\\2\\\\\\1$1'), REGEXP_REPLACE('a😀', '', '-'); 1\\a$122\\b$1|-a-😀-
            REGEXP_LIKE(LPAD('!', 1000, 'a'), '^(a+)+$'), REGEXP('a', '(a?a?a?a?a?a?a?a?a?){40}'); f|t
            REGEXP_REPLACE('a—b', '\\x{2014}', '-'), REGEXP('—', '[\\x{2010}-\\x{2015}]'); a-b|t
            REGEXP('{', '[]{2000}]'), REGEXP('2', '[[:alpha:]{2000}]'), REGEXP('{2000}', '\\Q{2000}\\E'); t|t|t
            REGEXP('{2000}', '\\{2000}'), REGEXP(')', '\\){1,500}'), REGEXP('a', '\\Qa\\E{1,500}'); t|t|t
            ROUND(1.2345, 7 / 2), ROUND(1.2345, CAST(SQRT(5) AS INT)), 'ab' LIKE LOWER('A') || '%'; 1.235|1.23|t
            """)
    void computesScalars(String items, String expectedRow) throws InterruptedException {
        assertThat(queryRows("SELECT " + items)).containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            PERCENTILE(x, 1.5); INVALID_PARAMETER_VALUE; a fraction from 0 to 1
            PERCENTILE(x, y); DATATYPE_MISMATCH; must be a constant
            PERCENTILE_CONT(x, 0.5); SYNTAX_ERROR; require WITHIN GROUP
            MEDIAN(label); DATATYPE_MISMATCH; must be a number
            REGEXP_LIKE(label, '(?=a)'); INVALID_PARAMETER_VALUE; syntax of RE2
            REGEXP_LIKE(label, '((a{1000}){1000}){1000}'); PROGRAM_LIMIT_EXCEEDED; repetition counts
            REGEXP_LIKE(label, '(\\\\x{900}){9}'); PROGRAM_LIMIT_EXCEEDED; repetition counts
            REGEXP_LIKE(label, '[+-[:alpha:](a{90}){90}]'); PROGRAM_LIMIT_EXCEEDED; repetition counts
            REGEXP_LIKE(label, '\\Q[\\\\Ea{90}\\Q\\E{90}]'); PROGRAM_LIMIT_EXCEEDED; repetition counts
            REGEXP_EXTRACT(label, '(a)', 2); INVALID_PARAMETER_VALUE; has no group 2
            REGEXP_REPLACE(label, 'a', '\\n'); INVALID_PARAMETER_VALUE; for a backslash
            REGEXP_REPLACE(LPAD('', 1000), '', ''); INVALID_PARAMETER_VALUE; overflow
            ROUND(y, 2147483647 + 1); INVALID_PARAMETER_VALUE; overflow
            """)
    void refusesInvalidArguments(String item, SqlState expectedState, String expectedText) {
        assertThatThrownBy(() -> queryRows("SELECT " + item + " FROM points"))
                .hasMessageContaining(expectedText)
                .hasFieldOrPropertyWithValue("state", expectedState);
    }

    @Test
    void matchesTheDeepestAllowedPatterns() throws InterruptedException {
        for (String pattern : List.of(
                "(".repeat(500) + ")".repeat(500), "(".repeat(333) + ")*".repeat(333), "()".repeat(500), "b{0,992}")) {
            assertThat(queryRows("SELECT REGEXP_EXTRACT('a', '" + pattern + "')"))
                    .containsExactly("");
        }
    }
}
