package io.bullpen.dataflow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.ReadPosition;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchiveSummaryTest {
    @Test
    void readsFormatVersion2() {
        ByteWriter stored = new ByteWriter();
        LongStream.of(500, 0, 40, 65_537, 70).forEach(stored::writeVarint);

        ArchiveSummary summary = ArchiveSummary.decodeSummary(stored.toSlice());

        assertThat(summary.byteCount()).isEqualTo(500);
        assertThat(summary.getPartition(0).findUndecidedOffset(0)).isEqualTo(40);
        assertThat(summary.getPartition(65_537).end()).isEqualTo(new ReadPosition(70, ReadPosition.UNKNOWN_EPOCH));
        assertThat(ArchiveSummary.decodeSummary(summary.encodeSummary())).isEqualTo(summary);
    }
}
