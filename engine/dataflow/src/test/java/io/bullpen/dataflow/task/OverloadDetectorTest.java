package io.bullpen.dataflow.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest implements OverloadDetector.Candidates {
    private static final int LATE_SAMPLE_COUNT = 40;

    private final OverloadDetector detector = new OverloadDetector(LATE_SAMPLE_COUNT * OverloadDetector.SAMPLE_MILLIS);
    private Set<Integer> queryIds = IntStream.range(0, 300).boxed().collect(Collectors.toSet());
    private boolean needsRestart;
    private long step;
    private int sampleCount;

    @Test
    void findsAQueryAsSoonAsAStepIsLate() {
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(List.of(7), List.of(index % 300))))
                .containsExactly(7);
        assertThat(sampleCount).isEqualTo(LATE_SAMPLE_COUNT);
    }

    @Test
    void findsTheQueriesThatShareACostlyOperator() {
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(index % 4 == 0 ? List.of(index % 300) : List.of(7, 8))))
                .containsExactly(7, 8);
        assertThat(sampleCount).isGreaterThan(2 * LATE_SAMPLE_COUNT);
    }

    @Test
    void findsSeveralQueriesThatTakeNearlyAllTime() {
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(List.of(index % 5)))).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void blamesNoQueryForAnEvenLoadOrAWidelySharedOperator() {
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(List.of(index % 40), List.copyOf(queryIds))))
                .isEmpty();
    }

    @Test
    void blamesNoQueryWhileTheThreadsAreMostlyIdle() {
        runTimelySteps();

        assertThat(runLateStep(index -> index % 4 == 0 ? List.of(List.of(7)) : List.of()))
                .isEmpty();
    }

    @Test
    void blamesNoQueryThatIsComparableToTheOthers() {
        queryIds = Set.of(0, 1, 2);
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(List.of(0), List.of(index % 3))))
                .isEmpty();
    }

    @Test
    void blamesNoneOfAFewEqualQueriesThatEndTheirWindowsInTurn() {
        queryIds = Set.of(0, 1, 2, 3, 4, 5);
        runTimelySteps();

        assertThat(runLateStep(index -> index < 130 ? List.of(List.of(index / 26)) : List.of()))
                .isEmpty();
        assertThat(runLateStep(_ -> List.of(List.of(1)))).containsExactly(1);
        assertThat(sampleCount).isLessThanOrEqualTo(100);
    }

    @Test
    void blamesNoGroupOfQueriesWhoseWindowsEndTogether() {
        runTimelySteps();

        assertThat(runLateStep(index -> List.of(List.of(index < 150 ? index % 16 : index % 300))))
                .isEmpty();
    }

    @Test
    void requiresMoreOfATaskThatHasNeverKeptUp() {
        assertThat(runLateStep(index -> List.of(List.of(7), List.of(index % 300))))
                .isEmpty();

        assertThat(runLateStep(_ -> List.of(List.of(7)))).containsExactly(7);
        assertThat(sampleCount).isGreaterThan(5 * LATE_SAMPLE_COUNT);
    }

    @Test
    void waitsForALastingOverloadBeforeItCausesARestart() {
        runTimelySteps();
        needsRestart = true;

        assertThat(runLateStep(_ -> List.of(List.of(7)))).containsExactly(7);
        assertThat(sampleCount).isGreaterThan(5 * LATE_SAMPLE_COUNT);
    }

    @Override
    public Set<Integer> listStoppableIds() {
        return queryIds;
    }

    @Override
    public boolean needsRestart(int queryId) {
        return needsRestart;
    }

    private void runTimelySteps() {
        for (int count = 0; count < 30; count++) {
            detector.onStepStart(++step, /* backlogged= */ false);
            assertThat(detector.addSample(List.of(List.of(7)), this, Set.of())).isEmpty();
            detector.onStepsFinished(step, /* hadRows= */ true);
        }
    }

    /** Returns the first queries that the detector names in a step of 5 s. */
    private Set<Integer> runLateStep(IntFunction<List<List<Integer>>> operators) {
        detector.onStepStart(++step, /* backlogged= */ false);
        Optional<OverloadDetector.Overload> overload = Optional.empty();
        for (sampleCount = 0; sampleCount < 500 && overload.isEmpty(); sampleCount++) {
            overload = detector.addSample(operators.apply(sampleCount), this, Set.of());
        }
        detector.onStepsFinished(step, /* hadRows= */ true);
        return overload.<Set<Integer>>map(OverloadDetector.Overload::queryIds).orElse(Set.of());
    }
}
