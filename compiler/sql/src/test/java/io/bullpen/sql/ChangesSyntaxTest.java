package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangesSyntaxTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT i FROM events ^$EMIT | 0A000 | needs an aggregation
            SELECT * FROM (SELECT COUNT(*) FROM events ^$EMIT) | 0A000 | outermost
            SELECT COUNT(*) FROM events ^$EMIT UNION ALL SELECT 1 FROM events | 0A000 | outermost
            SELECT i FROM events UNION ALL SELECT i FROM events GROUP BY i ^$EMIT | 0A000 | one SELECT
            SELECT COUNT(*) FROM events EMIT CHANGES EVERY INTERVAL ^'0' SECOND | 22023 | positive
            SELECT DISTINCT COUNT(*) FROM events GROUP BY i ^$EMIT | 0A000 | no DISTINCT
            SELECT COUNT(*) FROM events GROUP BY ROLLUP (i, s) ^$EMIT | 0A000 | ROLLUP
            SELECT ^RANK() OVER (ORDER BY i) FROM events GROUP BY i $EMIT | 0A000 | no OVER
            SELECT COUNT(*) AS is_deleted FROM events ^$EMIT | 0A000 | rename
            SELECT COUNT(*) FROM pairs ^$EMIT | 0A000 | needs a stream
            SELECT COUNT(*) FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR) GROUP BY window_end ^$EMIT | 0A000 | FLOOR
            ^SELECT i FROM $LATEST | 0A000 | EMIT CHANGES
            ^SELECT COUNT(*) FROM (SELECT LAG(i) OVER (ORDER BY t) FROM $LATEST) $EMIT | 0A000 | only be filtered
            ^SELECT COUNT(*) FROM (SELECT i FROM $LATEST UNION ALL SELECT i FROM events) $EMIT | 0A000 | only be filtered
            ^SELECT COUNT(*) FROM LATEST((SELECT * FROM $LATEST), DESCRIPTOR(i)) $EMIT | 0A000 | only be filtered
            SELECT COUNT(*) FROM ^LATEST(TABLE pairs, DESCRIPTOR(i)) $EMIT | 0A000 | needs a stream
            SELECT COUNT(*) FROM ^LATEST(TABLE events, DESCRIPTOR(s), DESCRIPTOR(t)) $EMIT | 42883 | arguments of LATEST
            SELECT COUNT(*) FROM LATEST(TABLE events, DESCRIPTOR(s), ^DESCRIPTOR(i), INTERVAL '1' HOUR) $EMIT | 42804 | TIMESTAMP
            """)
    void refusesWithCorrection(String sql, String code, String correction) {
        TestQueries.assertError(
                sql.replace("$EMIT", "EMIT CHANGES EVERY INTERVAL '1' SECOND")
                        .replace("$LATEST", "LATEST(TABLE events, DESCRIPTOR(s))"),
                code,
                correction,
                TestQueries::translateQuery);
    }

    @Test
    void makesAllButTheKeysNullable() {
        assertThat(TestQueries.translateQuery(
                                "SELECT symbol, COUNT(*) AS n FROM trades GROUP BY symbol EMIT CHANGES EVERY INTERVAL '100 us'")
                        .columns())
                .containsExactly(
                        new Column("symbol", SqlType.VARCHAR, false),
                        new Column("n", SqlType.BIGINT, true),
                        new Column("change_time", SqlType.ofTimestamp(4), false),
                        new Column("is_deleted", SqlType.BOOLEAN, false));
    }
}
