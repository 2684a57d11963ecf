package io.bullpen.session.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.StepTiming.StageTiming;
import io.bullpen.dataflow.protocol.TaskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepPhaseTest {
    private static final long ANNOUNCED_MILLIS = 1000;

    @Test
    void countsFromTheFirstAnnouncement() {
        List<StepPhase> phases = StepPhase.splitStep(IntStream.rangeClosed(1, 10)
                .mapToObj(index -> createStep(index, index, 10L * index, 100))
                .toList());

        assertThat(phases).map(StepPhase::name).containsExactly("stage 0", "output", "commit");
        StepPhase stage = phases.getFirst();
        assertThat(stage.computeStartMillis()).isEqualTo(1);
        assertThat(List.of(0.5, 0.9, 1.0)).map(stage::computeEndMillis).containsExactly(55L, 99L, 110L);
        assertThat(stage.computeMeanBusyMillis()).isEqualTo(55);
        assertThat(phases.getLast().computeEndMillis(1)).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"40, 10, 300, LATE_START", "0, 50, 500, MORE_ROWS", "5, 50, 110, SLOWER"})
    void explainsTheLastTask(long startMillis, long busyMillis, long rowCount, StepPhase.Cause expected) {
        StepPhase stage = StepPhase.splitStep(List.of(
                        createStep(0, 0, 10, 100),
                        createStep(1, startMillis, busyMillis, rowCount),
                        createStep(2, 0, 10, 100)))
                .getFirst();

        assertThat(stage.findLastRun().workerId()).isEqualTo("worker-1");
        assertThat(stage.findCause()).isEqualTo(expected);
    }

    private static StepPhase.TaskStep createStep(int index, long delayMillis, long busyMillis, long rowCount) {
        long startMillis = ANNOUNCED_MILLIS + delayMillis;
        long outputMillis = ANNOUNCED_MILLIS + 200;
        List<StageTiming> stages = List.of(
                new StageTiming(startMillis, startMillis + busyMillis, 1000 * busyMillis, rowCount),
                new StageTiming(outputMillis, outputMillis, 0, 0));
        return new StepPhase.TaskStep(
                "worker-" + index,
                new TaskId(1, 1, index),
                new StepTiming(1, 0, ANNOUNCED_MILLIS, stages, outputMillis + 100));
    }
}
