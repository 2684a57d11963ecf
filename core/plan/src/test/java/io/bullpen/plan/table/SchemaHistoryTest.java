package io.bullpen.plan.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaHistoryTest {
    @Test
    void keepsADecisionForTheRecordsBelowALaterCheckedRange() {
        SchemaHistory history = SchemaHistory.ofMissingSchema(new SchemaHistory.MissingSchema(7, 0, 100));
        SchemaHistory lookups = IntStream.range(1000, 1040)
                .mapToObj(id -> SchemaHistory.ofMissingSchema(new SchemaHistory.MissingSchema(id, 0, 100)))
                .reduce(SchemaHistory.EMPTY, SchemaHistory::plus);

        SchemaHistory later = history.plus(history.summarizeLookups(lookups, 0, 50, 100));

        assertThat(later.checkedRanges()).hasSize(1);
        assertThat(later.isMissing(7, 0, 5)).isTrue();
    }
}
