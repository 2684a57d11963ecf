package io.bullpen.dataflow.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.dataflow.protocol.TaskSettings;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowBudgetTest {
    private long waitMillis;

    @ParameterizedTest
    @CsvSource({"1000, 262144", "10, 30000", "1, 4096"})
    void fitsItsStepsToTheRateAtWhichTheyComplete(int rowsPerMilli, int expectedRows) {
        TaskSettings settings = TaskSettings.forHeap(1 << 30, Path.of("unused"));
        RowBudget budget = new RowBudget(settings, () -> waitMillis);
        int rows = RowBudget.getInitialRows(settings);
        for (long step = 1; step <= 20; step++) {
            int nextRows = budget.startStep(step, /* full= */ true);
            waitMillis += rows / rowsPerMilli;
            budget.observeStep(step, rows);
            rows = nextRows;
        }

        assertThat(rows).isBetween(expectedRows, expectedRows + 100);
    }
}
