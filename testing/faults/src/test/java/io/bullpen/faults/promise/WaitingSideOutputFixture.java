package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.CatchUpFixture;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** The set-up of {@link WaitingSideOutputTest}, and of the tests of its mechanisms. */
public abstract class WaitingSideOutputFixture extends CatchUpFixture {
    @BeforeEach
    protected void stallQuery() {
        startCluster("off");
        execute("ALTER TABLE events SET ('parallelism' = '2')");
        runFeed(2000);
    }

    /** The reader is at the end of the log when it stops, because it keeps up with each batch. */
    protected void appendBacklog() {
        for (int batch = 0; batch < 30; batch++) {
            for (int row = 0; row < 1000; row++) {
                appendEvent(0, 0);
            }
            simulator.runFor(100);
        }
    }

    protected void appendExcludedRecords() {
        appendEvent(0, "late", 1000);
        log.appendRecord(new LogPartition("events", 0), null, ByteSlice.ofUtf8("no row"), Map.of());
    }

    protected void assertSideOutputCounts(int expectedCount) {
        assertThat(countRecords("bullpen.late.events")).isEqualTo(expectedCount);
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(expectedCount);
    }
}
