package io.bullpen.dataflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.Window;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
    private final CheckpointSchedule schedule = new CheckpointSchedule(List.of(createWindow(1, 0), createWindow(5, 0)));

    @ParameterizedTest
    @CsvSource({
        "1000, 1300, 4500",
        "3600, 3900, 4500",
        "1900, 2000, 7000",
        "4000, 4300, 7000",
        "5000, 5300, 7000",
        "-3900, -3600, 4500"
    })
    void postponesStepsNearWindowEnds(long startMillis, long endMillis, long expectedMillis) {
        assertThat(schedule.adjustInterval(5000, toPosition(startMillis), toPosition(endMillis)))
                .isEqualTo(expectedMillis);
    }

    @Test
    void followsTheOffsetOfAWindow() {
        CheckpointSchedule shifted = new CheckpointSchedule(List.of(createWindow(5, 2)));

        assertThat(shifted.adjustInterval(5000, toPosition(2100), toPosition(2200)))
                .isEqualTo(7000);
        assertThat(shifted.adjustInterval(5000, toPosition(5100), toPosition(5200)))
                .isEqualTo(4500);
    }

    @Test
    void boundsTheAdjustmentOfLongIntervals() {
        assertThat(schedule.adjustInterval(60_000, toPosition(1000), toPosition(1300)))
                .isEqualTo(59_500);
        assertThat(schedule.adjustInterval(60_000, Position.BEGINNING, Position.atTime(Long.MAX_VALUE)))
                .isEqualTo(62_000);
    }

    private static Window createWindow(long seconds, long offsetSeconds) {
        long sizeNanos = TimeUnit.SECONDS.toNanos(seconds);
        return new Window(Window.Kind.TUMBLE, sizeNanos, sizeNanos, TimeUnit.SECONDS.toNanos(offsetSeconds));
    }

    private static Position toPosition(long millis) {
        return Position.atTime(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
