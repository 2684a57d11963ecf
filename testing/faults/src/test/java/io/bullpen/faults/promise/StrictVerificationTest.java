package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictVerificationTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"bullpen.results.totals", "bullpen.late.events"})
    void failsIfAnUnexpectedRecordWasDeleted(String topic) {
        startCluster("off");
        LogPartition partition = new LogPartition(topic, 0);
        log.appendRecord(partition, null, ByteSlice.ofUtf8("{}"), Map.of());
        log.expireRecords(topic);
        runFeed(3000);

        assertThatThrownBy(this::assertOutputEqualsReference)
                .hasMessageContaining("The first records of %s were not compared", topic);
    }
}
