package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.RecordCursor;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are ahead of their arrival by less than {@code 'max-future-skew'}, on a topic that keeps the producers' timestamps. */
class ClockLeadTest extends ClockLeadFixture {
    @Test
    void makesNoRecordLateAfterAHeartbeat() {
        startCluster("off");
        runFeed(3000);
        Instant time = Instant.ofEpochMilli(simulator.getEpochMillis() + 30_000);
        log.appendRecord(
                PARTITION,
                time.toEpochMilli(),
                null,
                null,
                Map.of(RecordCursor.HEARTBEAT_HEADER, ByteSlice.ofUtf8(time.toString())));
        runFeedWithCurrentOutput("totals", 3000);

        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 70_000})
    void makesNoRecordLateIfTheLeaderHasHeardFromNoOtherNode(int leadMillis) {
        startCluster("off");
        runFeed(5000);
        cluster.listNodes().forEach(node -> cluster.getProcess(node).kill());
        cluster.restartNode("coordinator");
        runFeed(30_000);
        appendEarlyEvent(leadMillis);
        runFeed(80_000);

        cluster.restartNode("worker");
        runFeed(20_000);

        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void startsANewQueryBeforeTheTimeOfAnEarlyRecord() {
        startClusterWithoutQuery("off");
        runFeed(3000);
        appendEarlyEvent(30_000);
        runFeed(100);

        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(5000);

        assertOutputIsCurrent("totals");
        assertThat(countRecords("bullpen.results.totals")).isPositive();
        assertAllRecordsAreAccepted("totals");
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker", "coordinator"})
    void makesNoRecordLateWhileOneNodeIsDown(String node) {
        startCluster("off");
        runFeed(5000);
        cluster.getProcess(node).kill();
        appendEarlyEvent(10_000);
        runFeed(15_000);
        appendEarlyEvent(1000);
        runFeed(15_000);

        cluster.restartNode(node);
        runFeed(20_000);

        assertOutputIsCurrent("totals");
        assertAllRecordsAreAccepted("totals");
    }

    @Test
    void makesNoRecordLateIfItsReaderIsBehind() {
        startCluster("off");
        runFeed(3000);
        cluster.getProcess("worker").delayRequests("events", 25_000);
        runFeed(2000);

        appendEarlyEvent(10_000);
        runFeed(40_000);

        assertAllRecordsAreAccepted("totals");
    }
}
