package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTranslationTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            i + 1; INT
            i + 2147483648; BIGINT
            9223372036854775808; DECIMAL(19, 0)
            0.010; DECIMAL(4, 3)
            m + i; DECIMAL(13, 2)
            m * m; DECIMAL(21, 4)
            m / m; DECIMAL(23, 13)
            m / l; DECIMAL(30, 22)
            m % 0.5; DECIMAL(3, 2)
            m::DECIMAL(38, 6) * 1.004208; DECIMAL(38, 12)
            m::DECIMAL(38, 10) * m::DECIMAL(38, 10); DECIMAL(38, 18)
            m::DECIMAL(38, 24) * m; DECIMAL(38, 24)
            m::DECIMAL(20, 15) * m::DECIMAL(20, 15); DECIMAL(38, 27)
            m::DECIMAL(38, 18) + m::DECIMAL(38, 18); DECIMAL(38, 18)
            m::DECIMAL(38, 0) - m::DECIMAL(38, 30); DECIMAL(38, 30)
            m::DECIMAL(38, 0) % m::DECIMAL(38, 30); DECIMAL(38, 30)
            m::DECIMAL(38, 4) / l; DECIMAL(38, 6)
            m::DECIMAL(38, 8) / m::DECIMAL(38, 8); DECIMAL(38, 8)
            m::DECIMAL(38, 24) / m::DECIMAL(38, 24); DECIMAL(38, 18)
            GREATEST(m, m::DECIMAL(38, 0), 0.001); DECIMAL(38, 3)
            LAG(m::DECIMAL(38, 0), 1, 0.5) OVER (ORDER BY t); DECIMAL(38, 1)
            AVG(m) OVER (ORDER BY t); DECIMAL(38, 6)
            CAST(m AS DECIMAL); DECIMAL(10, 2)
            CAST(i AS DECIMAL); DECIMAL(10, 0)
            l::numeric; DECIMAL(19, 0)
            m * 1e0; DOUBLE
            ROUND(m, 1); DECIMAL(10, 1)
            ROUND(m, -1); DECIMAL(9, 0)
            FLOOR(m); DECIMAL(10, 0)
            SIGN(m::DECIMAL(2, 2)); DECIMAL(2, 0)
            COALESCE(NULL, m, l); DECIMAL(21, 2)
            CASE WHEN b THEN i ELSE d END; DOUBLE
            t + INTERVAL '1' MICROSECOND; TIMESTAMP(6)
            TIMESTAMPDIFF(SECOND, t, t); BIGINT
            s || i; VARCHAR
            NULL; VARCHAR
            """)
    void derivesResultType(String expression, String expectedType) {
        assertThat(translateItem(expression).columns().getFirst().type()).hasToString(expectedType);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            l > 5; l > 5::BIGINT
            i + '1'::int4 * 2; i + 1 * 2
            -events.i::BIGINT; -CAST(i AS BIGINT)
            ABS(i)::text::int; CAST(CAST(ABS(i) AS VARCHAR) AS INT)
            1 + CASE WHEN b THEN s END::INT; 1 + CAST(IF(b, s, NULL) AS INT)
            COUNT(*) OVER (ORDER BY t)::INT; CAST(COUNT(*) OVER (ORDER BY t) AS INT)
            i < '1.5'; i < 1.5
            t >= '2027-01-08T01:00:00+01'; t >= DATE '2027-01-08'
            i + TRUE::int; i + CAST(TRUE AS INT)
            m * NULL::int; m * CAST(NULL AS INT)
            CAST(s AS VARCHAR(3)); LEFT(s, 3)
            i != 1; i <> 1
            ('-0.000012'::numeric); -0.000012
            E'a\\\\b\\'\\x41\\101'; 'a\\b''AA'
            i NOT BETWEEN 1 AND 2; NOT (i >= 1 AND i <= 2)
            i IN (1, 2.0, 1, 2.5, NULL, l); i IN (1, 2) OR i = 2.5 OR i = NULL OR i = l
            s NOT ILIKE 'A%' ESCAPE '!'; NOT (s ILIKE 'a%' ESCAPE '!')
            b IS NOT FALSE; NOT COALESCE(NOT b, FALSE)
            s IS NOT NULL; NOT (s IS NULL)
            i IS NOT DISTINCT FROM l; COALESCE(i = l, i IS NULL AND l IS NULL)
            i IS DISTINCT FROM l; NOT (i IS NOT DISTINCT FROM l)
            NULLIF(i, 0); CASE i WHEN 0 THEN NULL ELSE i END
            TRIM(BOTH 'x' FROM s); RTRIM(LTRIM(s, 'x'), 'x')
            SUBSTRING(s FROM 2 FOR i); SUBSTR(s, 2, i)
            CEILING(d); CEIL(d)
            POSITION((s || 'x') IN s); POSITION(CONCAT(s, 'x') IN s)
            FLOOR(t TO HOUR); DATE_TRUNC('hour', t)
            EXTRACT(HOUR FROM t); HOUR(t)
            TIMESTAMPADD(MINUTE, -90, t); t + INTERVAL -'1:30' HOUR TO MINUTE
            t - 2 * INTERVAL '150 seconds'; t - INTERVAL 5 MINUTES
            """)
    void translatesEquivalentFormsIdentically(String expression, String equivalent) {
        assertThat(translateItem(expression)).isEqualTo(translateItem(equivalent));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1 / 0", "CAST('x' AS INT)", "CAST(3000000000 AS INT)", "FALSE AND 1 / i > 0", "1 / i + NULL"})
    void leavesFallibleExpressionsToEvaluation(String expression) {
        assertThat(Expressions.canFail(
                        translateItem(expression).root().columns().getFirst().expression()))
                .isTrue();
    }

    @Test
    void keepsEveryCharacterOfStringLiteral() {
        String value = "é漢😀 ' \" \\u0041 \\\r\n-- ::";

        assertThat(QueryTranslator.translateExpression(
                        SqlText.of(SqlScript.quoteString(value)), "", List.of(), SqlType.VARCHAR))
                .isEqualTo(new Literal(value, SqlType.VARCHAR));
    }

    private static LogicalPlan translateItem(String expression) {
        return TestQueries.translateQuery("SELECT " + expression + " FROM events");
    }
}
