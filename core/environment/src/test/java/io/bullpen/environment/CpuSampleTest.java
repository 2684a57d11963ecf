package io.bullpen.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuSampleTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle, 0, 0, 0, 0, 100, 10",
        "saturated, 0, 200, 200, 200, 100, 10",
        "stopped, 180, 0, 0, 0, 100, 1",
        "preempted by other processes, 0, 200, 40, 40, 100, 2",
        "preempted by its own threads, 100, 200, 40, 190, 100, 9.5",
        "preempted once, 0, 5, 1, 0, 100, 10",
        "slow cores, 0, 200, 200, 200, 400, 2.5"
    })
    void computesTheSpeedOfAThread(
            String name,
            long stalledMillis,
            long busyMillis,
            long cpuMillis,
            long coreMillis,
            long referenceMicros,
            double expected) {
        var sample = new CpuSample(
                200_000,
                1000 * stalledMillis,
                1000 * busyMillis,
                1000 * cpuMillis,
                1000 * coreMillis,
                1000 * referenceMicros);

        assertThat(sample.computeSpeed()).as(name).isCloseTo(expected, within(0.01));
    }
}
