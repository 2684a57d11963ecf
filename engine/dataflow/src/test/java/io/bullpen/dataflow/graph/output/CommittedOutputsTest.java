package io.bullpen.dataflow.graph.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.OutputPositions;
import io.bullpen.data.Position;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommittedOutputsTest {
    /** The errors of query 1 and the last partition of query 2 are committed up to 10, and the other outputs up to 20. Query 4 is new. */
    @ParameterizedTest
    @CsvSource({"1, 10, true", "1, 20, false", "2, 20, false", "3, 20, true", "3, 21, false", "4, 1, false"})
    void coversAStepOnlyIfAllOutputsOfTheQueryHavePassedIt(int queryId, long endNanos, boolean expected) {
        var outputs = new CommittedOutputs();
        outputs.setPositions(new OutputPositions(
                List.of(Position.atTime(10), Position.atTime(20)),
                Map.of(1, List.of(0, 1, 1), 2, List.of(1, 1, 0), 3, List.of(1, 1, 1))));

        assertThat(outputs.coversStep(queryId, /* partitionCount= */ 2, Position.atTime(endNanos)))
                .isEqualTo(expected);
    }
}
