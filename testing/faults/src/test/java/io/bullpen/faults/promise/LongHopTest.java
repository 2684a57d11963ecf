package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One old record has 86,400 results, which are several times the heap of 4 MiB per task. */
class LongHopTest extends ClusterFixture {
    LongHopTest() {
        super(4 << 20);
    }

    @Test
    void keepsAnUnrelatedQueryCurrentWhileADayOfWindowsIsWritten() {
        startCluster("off");
        appendEvent(0, "x".repeat(100), Duration.ofDays(2).toMillis());
        runFeed(3000);

        execute("""
                CREATE QUERY counts WITH ('start' = 'earliest') AS SELECT name, window_end, COUNT(*) AS row_count
                FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
                WHERE name LIKE 'x%' GROUP BY name, window_start, window_end""");
        runFeedWithCurrentOutput("totals", 15_000);

        assertThat(countRecords("bullpen.results.counts")).isEqualTo(86_400);
        assertOutputIsCurrent("counts");
        assertOutputEqualsReference();
    }
}
