package io.bullpen.reference.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.reference.StoredInput;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Partition 0 has rows at 500 and 300 ms, then a late record, and then the start point that the engine has stored. */
class SideOutputComparisonTest {
    @Test
    void requiresARecordBelowTheStartPointThatFollowsARowOfTheQuery() {
        assertThat(listDifferencesOfEmptyOutput(500))
                .singleElement()
                .asString()
                .contains("bullpen.late.trades", "is missing");
    }

    @Test
    void requiresNoRecordBelowTheStartPointThatPrecedesAllRowsOfTheQuery() {
        assertThat(listDifferencesOfEmptyOutput(501)).isEmpty();
    }

    private static List<String> listDifferencesOfEmptyOutput(long startMillis) {
        StoredInput input = new StoredInput();
        input.appendExample();
        input.addQuery(
                "filtered",
                "SELECT price FROM trades WHERE price > 1000",
                TimeUnit.MILLISECONDS.toNanos(startMillis),
                QueryEntry.NO_END);
        for (QueryEntry entry : input.getCatalog().queries().values()) {
            input.applyChange(entry.withDataflow(0, List.of(new SourcePoint(0, 3, 300_000_000))));
        }
        return OutputVerifier.verifyRecords(
                        input.getStore(), input.getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY)
                .differences();
    }
}
