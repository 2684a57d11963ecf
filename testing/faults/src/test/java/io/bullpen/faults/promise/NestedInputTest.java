package io.bullpen.faults.promise;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class NestedInputTest extends ClusterFixture {
    private final Random random = new Random(1);

    /** A small heap gives small chunks, which the rows of one record overrun. */
    NestedInputTest() {
        super(1 << 22);
    }

    @Test
    void keepsEveryElementOfBatchedMessagesAcrossWorkerFailure() {
        log.ensureTopic("feed", 2);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 2);
        cluster.startWorker("second", 1);
        simulator.runFor(2000);
        execute("""
                CREATE TABLE feed (data ARRAY<ROW<s VARCHAR, q INT, t TIMESTAMP(3)>>, venue VARCHAR METADATA FROM 'headers.venue',
                  share AS 100 / CARDINALITY(data), WATERMARK FOR data.t AS data.t - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'feed', 'format' = 'json')""");
        execute("CREATE QUERY messages AS SELECT * FROM feed");
        execute(
                "CREATE QUERY changes AS SELECT s, venue, 10 / q - LAG(q) OVER (PARTITION BY s ORDER BY t) FROM feed CROSS JOIN UNNEST(data)");
        execute("""
                CREATE QUERY bars AS WITH trades AS (SELECT d.* FROM feed CROSS JOIN UNNEST(data) d)
                SELECT s, window_end, FIRST_VALUE(q), LAST_VALUE(q), SUM(q)
                FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY s, window_start, window_end""");
        for (int index = 0; index < 240; index++) {
            appendMessage(index % 2, index % 50 == 0 ? 1500 : random.nextInt(6));
            simulator.runFor(50);
            if (index == 102) {
                cluster.getProcess("second").kill();
            }
        }

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.changes")).isGreaterThan(5000);
        assertThat(List.of("results.messages", "results.bars", "late.feed", "rejected.feed", "errors"))
                .allMatch(topic -> countRecords("bullpen." + topic) > 0);
    }

    /** Many trades of a message have the same time, and a few short messages have a late trade. */
    private void appendMessage(int partition, int tradeCount) {
        StringJoiner message = new StringJoiner(",", "{\"data\":[", "]}");
        for (int index = 0; index < tradeCount; index++) {
            int ageMillis = tradeCount < 10 && random.nextInt(30) == 0 ? 900 : 50 * random.nextInt(3);
            message.add("{\"s\":\"k%d\",\"q\":%d,\"t\":%d}"
                    .formatted(random.nextInt(3), random.nextInt(20), simulator.getEpochMillis() - ageMillis));
        }
        log.appendRecord(
                new LogPartition("feed", partition),
                null,
                ByteSlice.ofUtf8(message.toString()),
                Map.of("venue", ByteSlice.ofUtf8("X" + partition)));
    }
}
