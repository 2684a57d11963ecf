package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.sql.ValueText;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries with a past start on a topic that was once compacted. */
class CompactedStartTest extends ClusterFixture {
    private static final LogPartition PARTITION = new LogPartition("events", 0);

    private final long startMillis = simulator.getEpochMillis() + 80_000;

    CompactedStartTest() {
        log.ensureTopic("events", 2);
    }

    @Test
    void readsEveryRowOfAStartAboveTheCompactedOffsets() {
        runFeed(90_000);
        createQueryAfterCompacting(0, 1, 7, 150);

        assertThat(getState("totals")).isNotEqualTo("failed");
        assertThat(readResults("totals")).hasSize(2 * 97);
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 750, 800, 850})
    void failsIfACompactedRecordCanFollowTheStart(int offset) {
        runFeed(90_000);
        createQueryAfterCompacting(0, offset);

        assertThat(getState("totals")).isEqualTo("failed");
    }

    @Test
    void failsIfARowAfterTheStartPrecedesACompactedOffset() {
        runFeed(61_000);
        appendEvent(0, -25_000);
        runFeed(29_000);
        createQueryAfterCompacting(0, 750);

        assertThat(getState("totals")).isEqualTo("failed");
    }

    private void createQueryAfterCompacting(int... offsets) {
        Arrays.stream(offsets).forEach(offset -> log.compactRecord(PARTITION, offset));
        startClusterWithoutQuery("off");
        execute("CREATE QUERY totals WITH ('start' = '%s') AS %s"
                .formatted(ValueText.formatTimestamp(TimeUnit.MILLISECONDS.toNanos(startMillis)), TOTALS));
        simulator.runFor(10_000);
    }
}
