package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.faults.fixture.SuccessionFixture;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies seeded sequences of replacements, resets, suspensions, failures and resumptions to unions and joins. */
class RandomSuccessionTest extends SuccessionFixture implements ClusterInternals {
    private static final List<Integer> WINDOW_SECONDS = List.of(1, 2, 3, 4, 6, 12);

    static IntStream listSeeds() {
        return IntStream.range(
                Integer.getInteger("succession.firstSeed", 0), Integer.getInteger("succession.endSeed", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @ValueSource(ints = 86) // Raises a limit while a heartbeat reports that the old one is exceeded.
    void givesEachSourceRowOneResultInEachBranch(int seed) {
        Random random = new Random(seed);
        int branchCount = 1 + seed % 2;
        int delaySeconds = seed % 4 / 2;
        execute("CREATE QUERY actual WITH ('partitions' = '1') AS "
                + drawDefinition(random, branchCount, delaySeconds));
        runFeed(3000);

        for (int round = 0; round < 16; round++) {
            switch (random.nextInt(7)) {
                case 0, 1, 2 -> replaceQuery(drawDefinition(random, branchCount, delaySeconds));
                case 3 -> lowerLimits();
                case 4 -> {
                    log.setWritable("bullpen.results.actual", false);
                    runFeed(3000);
                    log.setWritable("bullpen.results.actual", true);
                    runFeed(2000);
                    if (random.nextBoolean()) {
                        resumeQuery();
                    }
                }
                case 5 -> {
                    // The reset of a suspended query leaves a gap.
                    resumeQuery();
                    resetQuery(drawDefinition(random, branchCount, delaySeconds));
                }
                default -> simulator.runFor(3000);
            }
            runFeed(random.nextInt(3) * random.nextInt(4000));
        }
        resumeQuery();

        assertEachRowHasOneResult(branchCount);
        assertThat(getProgress("actual").entry().hasOutput()).isTrue();
    }

    /** A predecessor that still has the output keeps its own limits, and so can suspend the query once more. */
    private void resumeQuery() {
        do {
            if (isSuspended()) {
                executeWithRetries(RESUME);
            } else {
                replaceQuery(getSql("actual"));
            }
            runFeed(hasLimitedVersion() ? 30_000 : 0);
        } while (isSuspended());
    }

    private boolean hasLimitedVersion() {
        return getCatalog().queries().values().stream()
                .anyMatch(entry -> Long.valueOf(1).equals(entry.limits().maxOutputRate())
                        && entry.endNanos() > getCommittedNanos("actual"));
    }

    private static String drawDefinition(Random random, int branchCount, int delaySeconds) {
        return formatUnion(IntStream.range(0, branchCount)
                .mapToObj(_ -> drawBranch(random, delaySeconds))
                .toArray(String[]::new));
    }

    /** The time column of a window precedes its event time, so only inputs of one kind give a join exactly its delay. */
    private static String drawBranch(Random random, int delaySeconds) {
        String input = drawInput(random);
        if (delaySeconds > 0) {
            return formatJoin(input, input.equals(ROWS) ? ROWS : drawBars(random), delaySeconds);
        }
        return random.nextInt(3) == 0 ? formatJoin(input, drawInput(random), -1) : input;
    }

    private static String drawInput(Random random) {
        return random.nextInt(4) == 0 ? ROWS : drawBars(random);
    }

    private static String drawBars(Random random) {
        return formatBars(WINDOW_SECONDS.get(random.nextInt(WINDOW_SECONDS.size())));
    }
}
