package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableStatementsTest extends SessionFixture {
    @Test
    void refusesCompactedTopic() {
        topics.ensureTopic("quotes", 1);
        topics.markCompacted("quotes");
        assertFails(
                "CREATE TABLE quotes (t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '1' SECOND)"
                        + " WITH ('topic' = 'quotes', 'format' = 'json')",
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cleanup.policy=delete");
    }

    @Test
    void reportsSettingsThatTheSourceTopicLacks() throws Exception {
        topics.setMissingSafeguards(List.of("replication.factor=3", "min.insync.replicas=2"));
        execute(CREATE_TRADES);
        assertThat(notices)
                .anyMatch(notice -> notice.contains("set replication.factor=3, min.insync.replicas=2 on the topic"));
    }

    @Test
    void waitsForATopicThatTheBrokersDoNotKnowYet() throws Exception {
        topics.deleteTopic("trades");
        simulator.schedule(500, () -> topics.ensureTopic("trades", 3));
        execute(CREATE_TRADES);
        assertThat(control.catalog.getStream("trades").partitionCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 86_400_000})
    void givesSideOutputsTheRetentionOfTheErrorTopic(long retentionMillis) throws Exception {
        log.createTopic("bullpen.errors", 1, Map.of("retention.ms", Long.toString(retentionMillis)))
                .join();
        execute(CREATE_TRADES);
        assertThat(List.of("bullpen.late.trades", "bullpen.rejected.trades"))
                .map(topic -> log.describeTopic(topic).join().orElseThrow().retentionMillis())
                .containsOnly(retentionMillis);
    }

    @Test
    void recordsTopicAndCreatesSideOutputs() throws Exception {
        execute(CREATE_TRADES.replace("'json'", "'json', 'partitioned-by' = 'symbol'"));

        StreamEntry stream = control.catalog.getStream("trades");
        assertThat(stream.topicId())
                .isEqualTo(log.describeTopic("trades").join().orElseThrow().id());
        assertThat(stream.table().partitioning().partitionCount()).isEqualTo(2);
        assertThat(log.describeTopic("bullpen.late.trades").join()).isPresent();
        assertThat(log.describeTopic("bullpen.rejected.trades").join()).isPresent();
    }

    @Test
    void refusesMissingTopicInvalidNameAndDuplicate() throws Exception {
        assertFails(CREATE_TRADES.replace("'trades'", "'other'"), SqlState.UNDEFINED_OBJECT, "--create --topic other");
        assertFails(CREATE_TRADES.replace("TABLE trades", "TABLE \"a b\""), SqlState.SYNTAX_ERROR, "topic name");
        execute(CREATE_TRADES);
        assertFails(CREATE_TRADES, SqlState.DUPLICATE_TABLE, "already exists");
        execute(CREATE_TRADES.replace("TABLE", "TABLE IF NOT EXISTS"));
        assertThat(notices).last().isEqualTo("table \"trades\" already exists, skipping");
    }

    @Test
    void refusesDefinitionOnlyIfMostRecordsContradictIt() throws Exception {
        appendTrade(0, 0);
        appendTrade(1, 0);
        appendValue("trades", 1, "invalid");

        assertFails(CREATE_TRADES.replace("'json'", "'avro'"), SqlState.INVALID_TABLE_DEFINITION, "rejects 3 of 3");
        execute(CREATE_TRADES);
        assertThat(notices.getFirst()).contains("rejects 1 of 3", "partition 1, offset 1");
    }

    @Test
    void dropsTableOnlyWithoutReaders() throws Exception {
        execute(CREATE_TRADES + "; CREATE QUERY q AS SELECT symbol FROM trades");
        assertFails("DROP TABLE trades", SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "read by q");
        execute("DROP QUERY q; DROP TABLE trades; DROP TABLE IF EXISTS trades");
        assertThat(control.catalog.streams()).isEmpty();
    }

    @Test
    void changesOnlyTheNamedOptions() throws Exception {
        execute(CREATE_TRADES);

        execute("ALTER TABLE trades SET ('idle-timeout' = '2 s', 'checkpoint-interval' = '1 min')");
        execute("ALTER TABLE trades SET ('idle-timeout' = 'off')");
        assertFails("ALTER TABLE trades SET ('format' = 'avro')", SqlState.INVALID_PARAMETER_VALUE, "'idle-timeout'");
        assertFails(
                "ALTER TABLE trades SET ('checkpoint-interval' = 'off')", SqlState.INVALID_PARAMETER_VALUE, "positive");

        assertThat(control.catalog.getStream("trades").timing())
                .isEqualTo(new StreamTiming(
                        Map.of("idle-timeout", "off", "checkpoint-interval", "1 min"),
                        null,
                        60_000_000_000L,
                        null,
                        null));
    }

    @Test
    void storesParallelismAndReplicas() throws Exception {
        execute(CREATE_TRADES.replace("WITH (", "WITH ('parallelism' = '200', 'replicas' = 'AUTO', "));
        assertThat(control.catalog.getStream("trades").timing())
                .returns(200, StreamTiming::parallelism)
                .returns(null, StreamTiming::replicaCount);

        execute("ALTER TABLE trades SET ('parallelism' = 'auto', 'replicas' = 2)");
        assertFails("ALTER TABLE trades SET ('parallelism' = '0')", SqlState.INVALID_PARAMETER_VALUE, "'auto' or");
        assertFails("ALTER TABLE trades SET ('replicas' = '1.5')", SqlState.INVALID_PARAMETER_VALUE, "'auto' or");

        assertThat(control.catalog.getStream("trades").timing())
                .returns(null, StreamTiming::parallelism)
                .returns(2, StreamTiming::replicaCount);
        assertThat(queryRows("DESCRIBE trades")).contains("option|parallelism|auto", "option|replicas|2");
    }

    @Test
    void advancesWatermarkAtEndOffsetsWhileReadersAreHeld() throws Exception {
        execute(CREATE_TRADES);
        appendTrade(1, 0);
        String future = "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00'";

        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:00'");
        assertFails(future, SqlState.INVALID_PARAMETER_VALUE, "add FORCE");
        assertFails(future + " PARTITION 2 FORCE", SqlState.INVALID_PARAMETER_VALUE, "0 to 1");
        execute(future + " PARTITION 1 FORCE");

        assertThat(control.lastHold).isEqualTo(new ClusterControl.Hold.Readers("trades"));
        assertThat(control.catalog.getStream("trades").advances())
                .containsExactly(new SourcePoint(0, 0, toNanos(0)), new SourcePoint(1, 1, toNanos(3_600_000)));
    }
}
