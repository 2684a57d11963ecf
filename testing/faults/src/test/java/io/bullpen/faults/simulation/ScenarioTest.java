package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
    @TempDir
    Path spillDirectory;

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        Scenario.Summary total = LongStream.concat(LongStream.range(-40, 150), LongStream.range(200, 230))
                .parallel()
                .mapToObj(seed -> Scenario.runSeed(seed, spillDirectory))
                .reduce(Scenario.Summary::add)
                .orElseThrow();

        assertThat(total.generationCount()).isGreaterThan(300);
        assertThat(total.planChangeCount()).isGreaterThan(150);
        assertThat(total.rowCount()).isGreaterThan(30_000);
        // The seeds of the next test aim at moves.
        assertThat(EnumSet.complementOf(EnumSet.of(Feature.MOVED_SHARDS)))
                .allSatisfy(feature -> assertThat(total.seedCounts().getOrDefault(feature, 0L))
                        .as(feature.name())
                        .isGreaterThan(3));
    }

    @Test
    void keepsEveryPromiseWithAnalyticQueries() {
        Scenario.Summary total = LongStream.concat(LongStream.range(-255, -250), LongStream.range(250, 265))
                .parallel()
                .mapToObj(seed -> Scenario.runSeed(seed, spillDirectory))
                .reduce(Scenario.Summary::add)
                .orElseThrow();

        assertThat(total.rowCount()).isGreaterThan(3_000);
    }

    @Test
    void keepsEveryPromiseWhileShardsMove() {
        Scenario.Summary total = LongStream.range(0, 20)
                .parallel()
                .mapToObj(index -> Scenario.runSeed(Scenario.FIRST_SHARD_SEED + index, spillDirectory))
                .reduce(Scenario.Summary::add)
                .orElseThrow();

        assertThat(total.seedCounts().get(Feature.RESTORED_BESIDE_RESUMED_SHARDS))
                .isGreaterThan(5);
        assertThat(total.seedCounts().get(Feature.MOVED_SHARDS)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void repeatsExactlyForOneSeed(long seed) {
        assertThat(Scenario.runSeed(seed, spillDirectory)).isEqualTo(Scenario.runSeed(seed, spillDirectory));
    }
}
