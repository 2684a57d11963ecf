package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryFailureCoverageTest {
    private final QueryFailure failure = new QueryFailure(
            "topic",
            "reason",
            10,
            7,
            false,
            List.of(Position.BEGINNING, Position.atTime(20)),
            QueryEntry.NO_END,
            new TreeMap<>(),
            /* reported= */ false,
            /* followsDrop= */ false,
            List.of());

    @ParameterizedTest
    @CsvSource({"7, 10, true", "8, 10, false", "8, 11, true", "8, 20, true", "8, 21, false"})
    void coversALaterVersionOnlyFromTheSuspension(int queryId, long endNanos, boolean expected) {
        assertThat(failure.coversStep(queryId, 0, Position.atTime(endNanos))).isEqualTo(expected);
        assertThat(failure.listBoundaries()).contains(Position.atTime(10), Position.atTime(20));
    }
}
