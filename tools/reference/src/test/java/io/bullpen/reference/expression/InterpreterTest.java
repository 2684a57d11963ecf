package io.bullpen.reference.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.StoredInput;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the documented cases that the comparison with DuckDB cannot, because it defines them differently. */
class InterpreterTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            0;                      1 / CAST(x AS INT) > 0 AND x = '1';                    false
            0;                      1 / CAST(x AS INT) > 0 OR x = '0';                     true
            0;                      1 / CAST(x AS INT) > 0 AND NULLIF(x, '0') = '1';       DIVISION_BY_ZERO
            0;                      CASE WHEN x = '0' THEN 7 ELSE 1 / CAST(x AS INT) END;  7
            0;                      COALESCE(1 % CAST(x AS DOUBLE), 2) IS NULL;            DIVISION_BY_ZERO
            a;                      CAST(x AS INT) + 1 / POSITION('b' IN x);               DIVISION_BY_ZERO
            2147483647;             CAST(x AS INT) + 1;                                    OVERFLOW
            -9223372036854775808;   CAST(x AS BIGINT) / -1;                                OVERFLOW
            99.95;                  CAST(x AS DECIMAL(3, 1));                              OVERFLOW
            " -1.9 ";               CAST(x AS INT);                                        -1
            -0.25;                  CAST(x AS DECIMAL(3, 1));                              -0.3
            1.005;                  CAST(CAST(x AS DOUBLE) AS DECIMAL(3, 2));              1.01
            1.005;                  ROUND(CAST(x AS DOUBLE), 2);                           1.0
            NaN;                    CAST(x AS DOUBLE);                                     INVALID_CAST
            0;                      CAST(x AS DOUBLE) * -1;                                0.0
            0;                      LN(CAST(x AS DOUBLE));                                 OVERFLOW
            -1;                     SQRT(CAST(x AS DOUBLE));                               INVALID_ARGUMENT
            Yes;                    CAST(CAST(x AS BOOLEAN) AS VARCHAR);                   TRUE
            2027-01-08T01:00+02:00; CAST(CAST(x AS TIMESTAMP(2)) AS VARCHAR);              2027-01-07 23:00:00.00
            1969-12-31 23:59:59.9;  CAST(CAST(x AS TIMESTAMP(0)) AS VARCHAR);              1969-12-31 23:59:59
            2262-01-01;             CAST(x AS TIMESTAMP);                                  INVALID_CAST
            abc;                    SUBSTRING(x, 2 - LENGTH(x), 3);                        a
            2027-01-08 09:30;       DATE_FORMAT(x::TIMESTAMP, 'dd''T''HH''-''mm');         08T09-30
            2027-01-08 09:30;       DATE_FORMAT(x::TIMESTAMP, '[dd]''T''#HH');             [08]T#09
            abc;                    SUBSTRING(x, 1, -1);                                   INVALID_ARGUMENT
            """)
    void evaluatesExpression(String input, String sql, String expected) {
        LogicalPlan plan = QueryTranslator.translateQuery(
                SqlText.of("SELECT " + sql + " AS v FROM (SELECT symbol AS x FROM trades)"),
                List.of(StoredInput.parseTable("'format' = 'json'")));

        Evaluator evaluator = new Interpreter(List.of("symbol"))
                .bindExpression(plan.root().columns().getFirst().expression());

        assertThat(evaluator.evaluateRow(new Object[] {input})).hasToString(expected);
    }
}
