package io.bullpen.dataflow.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.SchemaHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Output is committed up to time 100, and epoch 0 is stored. Epoch 1 begins at offset 20, whose watermark is 50. */
class TruncationGuardTest {
    private static final SourcePoint EPOCH_START = new SourcePoint(0, 20, 50);
    private static final FetchedRecords FETCHED = new FetchedRecords(null, 30, 30, 1, List.of());

    @Test
    void acceptsAnEpochThatTheFirstReleaseUsedWithoutStoringIt() {
        var unrecorded =
                new SchemaHistory(SchemaHistory.EMPTY.schemas(), List.of(), List.of(), null, null, List.of(), null);

        assertThat(createGuard().admitFetch(EPOCH_START, FETCHED, unrecorded)).isTrue();
        assertThat(createGuard().admitFetch(EPOCH_START, FETCHED, SchemaHistory.ofLegacyEnd(List.of(30L))))
                .isTrue();
    }

    @Test
    void refusesAnUnstoredEpochAboveTheRecordsOfTheFirstRelease() {
        assertThatThrownBy(
                        () -> createGuard().admitFetch(EPOCH_START, FETCHED, SchemaHistory.ofLegacyEnd(List.of(20L))))
                .hasMessageContaining("truncated at offset 20");
    }

    private static TruncationGuard createGuard() {
        var recovery = new Generation.Recovery(
                2,
                Checkpoint.createInitial(Position.atTime(0), List.of()),
                new OutputPositions(List.of(Position.atTime(100)), Map.of()),
                Map.of(),
                Map.of(0, new ReadPosition(10, 0)),
                RowCounts.ZERO);
        return new TruncationGuard("events", new DataflowInput(0, "events"), recovery);
    }
}
