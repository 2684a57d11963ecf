package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.RequiredHistory;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLifetimeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            FLOOR(t TO HOUR) | events | 1
            CAST(t AS DATE) | events | 24
            CAST(FROM_UTC_TIMESTAMP(t, 'Asia/Tokyo') AS DATE) | events | 60
            HOUR(t) | events |
            FLOOR(t TO HOUR) | (SELECT t FROM events UNION ALL SELECT quote_time FROM quotes) | 1
            FLOOR(x TO HOUR) | (SELECT t, t AS x FROM events UNION ALL SELECT t, t + INTERVAL '5' HOUR FROM events) | 6
            FLOOR(x TO HOUR) | (SELECT t, t AS x FROM events UNION ALL SELECT t, NULL FROM events) |
            FLOOR(t TO HOUR) | events ASOF LEFT JOIN quotes ON t >= quote_time | 1
            FLOOR(quote_time TO HOUR) | events ASOF JOIN quotes ON t >= quote_time |
            FLOOR(quote_time TO HOUR) | events ASOF JOIN quotes ON t >= quote_time TOLERANCE INTERVAL '2' HOUR | 3
            FLOOR(quote_time TO HOUR) | events ASOF LEFT JOIN quotes ON t >= quote_time TOLERANCE INTERVAL '2' HOUR |
            """)
    void boundsAKeyThatIsAPeriodOfEventTime(String key, String source, Long expectedHours) {
        OverNode over = TestQueries.translateQuery(
                        "SELECT COUNT(*) OVER (PARTITION BY %s ORDER BY t) FROM %s".formatted(key, source))
                .listNodes(OverNode.class)
                .getFirst();

        long nanos = RequiredHistory.boundKeyLifetime(over);

        Long hours = nanos == RequiredHistory.UNBOUNDED
                ? null
                : Duration.ofNanos(nanos).toHours();
        assertThat(hours).isEqualTo(expectedHours);
    }
}
