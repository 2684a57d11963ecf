package io.bullpen.dataflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskGridTest {
    @Test
    void relaysEverySenderIntoEveryColumnOnce() {
        for (int taskCount = 1; taskCount <= 150; taskCount++) {
            TaskGrid grid = TaskGrid.of(taskCount, 1);
            for (int column = 0; column < grid.columnCount(); column++) {
                assertThat(grid.listColumn(column).stream()
                                .mapToInt(grid::countSenders)
                                .sum())
                        .as("senders into column %d of %s", column, grid)
                        .isEqualTo(taskCount);
            }
        }
    }

    @Test
    void boundsTheNeighborsOfEveryTask() {
        TaskGrid grid = TaskGrid.of(1000, 32);
        for (int task = 0; task < grid.taskCount(); task++) {
            assertThat(grid.countSenders(task)
                            + grid.listColumn(grid.getColumn(task)).size())
                    .isLessThanOrEqualTo(65);
            assertThat(grid.listChildren(task)).hasSizeLessThanOrEqualTo(62);
        }
    }

    @Test
    void reachesEveryTaskFromTheRootInTwoLevels() {
        TaskGrid grid = TaskGrid.of(200, 32);
        List<Integer> reached = new ArrayList<>(grid.listChildren(0));
        grid.listChildren(0).forEach(child -> reached.addAll(grid.listChildren(child)));
        assertThat(reached)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(1, 200).boxed().toList());
    }
}
