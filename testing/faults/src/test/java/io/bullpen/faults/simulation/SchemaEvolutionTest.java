package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.simulation.SimulatedRegistry;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaEvolutionTest extends ClusterFixture {
    private static final String SCHEMA = """
            {"type":"record","name":"Event","fields":[%s{"name":"name","type":"string"},
             {"name":"event_time","type":{"type":"long","logicalType":"timestamp-millis"}}]}""";
    private static final String QUANTITY_FIELD = "{\"name\":\"quantity\",\"type\":\"long\"},";

    private final SimulatedRegistry registry = log.getRegistry();
    private final int firstId = registry.registerSchema("events-value", SCHEMA.formatted(""));

    @BeforeEach
    void startQuery() {
        log.ensureTopic("events", 2);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 2);
        cluster.startWorker("second", 1);
        simulator.runFor(2000);
        execute("""
                CREATE TABLE events (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'events', 'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost', 'idle-timeout' = '5 s')
                """);
        execute("CREATE QUERY totals AS " + TOTALS);
        runFeed(3000, firstId, null);
    }

    @Test
    void waitsForUnreachableRegistryAndReplaysWithoutIt() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        registry.setReachable(false);
        runFeed(10_000, secondId, 5L);
        assertThat(countRecords("bullpen.results.totals")).isLessThan(60);
        assertThat(getProgress("totals").explainState()).contains("schema " + secondId + " from the registry");

        registry.setReachable(true);
        runFeed(4000, secondId, 5L);
        registry.setReachable(false);
        cluster.getProcess("second").kill();
        runFeed(6000, secondId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isGreaterThan(450);
        assertThat(countRecords("bullpen.rejected.events") + countRecords("bullpen.late.events"))
                .isZero();
    }

    @Test
    void keepsRejectingRecordWhoseSchemaWasRegisteredLater() {
        int nextId = registry.registerSchema("other", "\"long\"") + 1;
        appendRecord(0, nextId, 5L);
        runFeed(3000, firstId, null);
        assertThat(registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)))
                .isEqualTo(nextId);
        runFeed(1000, nextId, 5L);
        execute("CREATE QUERY replayed WITH ('start' = 'earliest', 'format' = 'protobuf-confluent') AS " + TOTALS);
        runFeed(5000, nextId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1);
        assertThat(countRecords("bullpen.results.replayed"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(230);
    }

    @Test
    void rejectsNoRecordWhoseSchemaEitherLookupFinds() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        int thirdId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        Set<Integer> requestedIds = new HashSet<>();
        registry.hideIds(id -> id == (requestedIds.add(id) ? thirdId : secondId));

        appendRecord(0, secondId, 5L);
        appendRecord(0, thirdId, 5L);
        runFeed(4000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isZero();
    }

    @Test
    void rejectsALargeBurstOfUnframedRecordsWithinSeconds() {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        for (int index = 0; index < 40_000; index++) {
            appendRecord(0, 0x0e000000 + index, 5L);
        }
        appendRecord(0, secondId, 5L);
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(40_000);
        assertOutputIsCurrent("totals");
        assertOutputEqualsReference();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rejectsNoRecordWhoseSchemaAListingOmits(int listedId) {
        int secondId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        registry.filterListing(id -> id == listedId);
        for (int index = 0; index < 200; index++) {
            appendRecord(0, 1000 + index, 5L);
        }
        appendRecord(0, secondId, 5L);
        runFeed(5000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(200);
    }

    @Test
    void rejectsNoRecordOfAnUnlistedSchemaAboveManyUnknownIds() {
        IntStream.range(0, 100)
                .forEach(size -> registry.registerSchema(
                        "unused" + size, "{\"type\":\"fixed\",\"name\":\"f\",\"size\":" + size + "}"));
        int secondId = registry.registerSchema("other", SCHEMA.formatted(QUANTITY_FIELD));
        registry.filterListing(id -> id == firstId);
        registry.hideIds(id -> id > firstId && id < secondId);
        IntStream.rangeClosed(firstId + 1, secondId).forEach(id -> appendRecord(0, id, 5L));
        runFeed(5000, firstId, null);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(secondId - firstId - 1);
    }

    @Test
    @ExpectedFailure(bug = "F54", message = "registry requests")
    void sendsFewerRequestsThanThereAreUnframedRecordsWithoutAListing() {
        registry.filterListing(_ -> false);
        assertFewerRequestsThanUnframedRecords(0x0e000000);
    }

    @Test
    void sendsFewerRequestsThanThereAreUnframedRecords() {
        assertFewerRequestsThanUnframedRecords(0x0e000000);
    }

    @Test
    @ExpectedFailure(bug = "N190", message = "registry requests")
    void sendsFewerRequestsThanThereAreUnframedRecordsWithLowIds() {
        assertFewerRequestsThanUnframedRecords(firstId);
    }

    @Test
    @ExpectedFailure(bug = "K29", message = "rejected records")
    void keepsUpWithEverNewSchemaIdsWithoutAListing() {
        registry.filterListing(_ -> false);
        assertRejectionsKeepUpWithASlowRegistry();
    }

    @Test
    void keepsUpWithEverNewSchemaIdsWithAListing() {
        assertRejectionsKeepUpWithASlowRegistry();
    }

    private void assertRejectionsKeepUpWithASlowRegistry() {
        registry.setResponseExecutor(response -> simulator.schedule(50, response));
        int recordCount = 0;
        for (int batch = 0; batch < 100; batch++) {
            for (int index = 0; index < 100; index++) {
                appendRecord(0, 0x0e000000 + recordCount++, 5L);
            }
            runFeed(200, firstId, null);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events"))
                .as("rejected records")
                .isEqualTo(recordCount);
    }

    private void assertFewerRequestsThanUnframedRecords(int baseId) {
        List<Integer> requestedIds = new ArrayList<>();
        registry.hideIds(requestedIds::add);

        for (int index = 1; index <= 1000; index++) {
            appendRecord(0, baseId + index, 5L);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(1000);
        assertThat(requestedIds).as("registry requests").hasSizeLessThan(1000);
    }

    @Test
    void completesAReplacementThatHasRegisteredItsSchema() {
        execute("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events");
        var statement = (Statement.CreateQuery) StatementParser.parseStatement(
                SqlText.of("CREATE OR REPLACE QUERY names AS SELECT name AS renamed FROM events"));
        List<CompletableFuture<?>> replacements = new ArrayList<>();
        var result = cluster.editCatalog(editor -> {
            replacements.add(editor.createQueries(List.of(statement), SimulatedCluster.USER, _ -> {}));
            return replacements.getFirst();
        });
        var request = new RegistryTransport.Request(
                "", new TreeMap<>(), "/subjects/bullpen.results.names-value/versions/2", null);
        assertThat(simulator.runUntil(() -> registry.sendRequest(request).join().status() == 200, 10_000))
                .isTrue();

        assertThat(replacements.getFirst().cancel(true)).isFalse();

        assertThat(simulator.awaitResult(result)).isEqualTo(1);
    }

    @Test
    void completesACreationThatHasRegisteredItsSchema() {
        var statement = (Statement.CreateQuery) StatementParser.parseStatement(
                SqlText.of("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events"));
        List<CompletableFuture<?>> creations = new ArrayList<>();
        var _ = cluster.editCatalog(editor -> {
            creations.add(editor.createQueries(List.of(statement), SimulatedCluster.USER, _ -> {}));
            return creations.getFirst();
        });
        var request = new RegistryTransport.Request(
                "", new TreeMap<>(), "/subjects/bullpen.results.names-value/versions/1", null);
        assertThat(simulator.runUntil(() -> registry.sendRequest(request).join().status() == 200, 10_000))
                .isTrue();

        assertThat(creations.getFirst().cancel(true))
                .as("the cancellation after the registration")
                .isFalse();
    }

    @Test
    void registersNoSchemaForARefusedReplacement() {
        execute("CREATE QUERY names WITH ('format' = 'avro-confluent') AS SELECT name FROM events");
        int previousId = registry.registerSchema("other-value", "\"long\"");

        assertThatThrownBy(
                        () -> execute(
                                "CREATE OR REPLACE QUERY names WITH ('partitions' = '7') AS SELECT name AS refused FROM events"))
                .hasMessageContaining("partitions");

        assertThat(registry.registerSchema("other-value", "\"int\""))
                .as("ID after the latest result schema")
                .isEqualTo(previousId + 1);

        execute("CREATE OR REPLACE QUERY names AS SELECT name AS accepted FROM events");
        assertThat(getProgress("names").entry().query().schemaId()).isEqualTo(previousId + 2);
    }

    @Test
    void registersNoSchemaForARefusedCreation() {
        log.deleteTopic("events");
        simulator.runFor(10_000);
        int previousId = registry.registerSchema("other-value", "\"long\"");

        assertThatThrownBy(() -> execute("CREATE QUERY refused AS SELECT name AS refused FROM events"))
                .hasMessageContaining("events");

        assertThat(registry.registerSchema("other-value", "\"int\"")).isEqualTo(previousId + 1);
    }

    @Test
    void keepsUpWithRecordsOfEverNewSchemaIdsInABoundedCatalog() {
        int nextId = registry.registerSchema("other", "\"long\"") + 1;
        int recordCount = 0;
        for (int batch = 0; batch < 50; batch++) {
            for (int index = 0; index < 100; index++) {
                appendRecord(0, nextId + recordCount++, 5L);
            }
            runFeed(200, firstId, null);
        }
        runFeed(5000, firstId, null);

        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(recordCount);
        assertThat(getCatalog().getStream("events").schemaHistory().toString()).hasSizeLessThan(5000);

        assertThat(registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)))
                .isEqualTo(nextId);
        runFeed(1000, nextId, 5L);
        execute("CREATE QUERY replayed WITH ('start' = 'earliest') AS " + TOTALS);
        registry.setReachable(false);
        runFeed(5000, nextId, 5L);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.rejected.events")).isEqualTo(recordCount);
        assertThat(countRecords("bullpen.results.replayed"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(450);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 1500})
    void addsFieldWhileQueryRunsAndWorkerFails(int failureDelayMillis) {
        int secondId = registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD));
        runFeed(2000, secondId, 5L);
        appendRecord(0, secondId, Long.MAX_VALUE);
        runFeed(500, secondId, 5L);
        CompletableFuture<?> addition = cluster.executeStatement("ALTER TABLE events ADD COLUMN quantity INT");
        runFeed(failureDelayMillis, secondId, 6L);
        cluster.getProcess("second").kill();
        runFeed(5000, secondId, 7L);
        simulator.awaitResult(addition);
        appendRecord(1, secondId, Long.MAX_VALUE);
        appendRecord(1, secondId, 0L);
        execute("ALTER TABLE events ADD share AS 100 / quantity");
        execute("CREATE QUERY quantities WITH ('start' = 'earliest') AS SELECT * FROM events");
        execute(
                "CREATE QUERY shares AS SELECT name, SUM(share) OVER (PARTITION BY name ORDER BY event_time) FROM events");
        int nextId = getCatalog().nextId();
        execute("CREATE OR REPLACE QUERY totals AS " + TOTALS);
        runFeed(6000, secondId, 8L);

        assertOutputEqualsReference();
        assertThat(getCatalog().nextId())
                .as("an unchanged query keeps its version")
                .isEqualTo(nextId);
        assertThat(countRecords("bullpen.rejected.events"))
                .as("only the overflow after the addition")
                .isEqualTo(1);
        assertThat(countRecords("bullpen.results.quantities"))
                .isEqualTo(countRecords("bullpen.results.totals"))
                .isGreaterThan(300);
        assertThat(countRecords("bullpen.results.shares")).isPositive();
    }

    @Test
    void leavesNoTopicForACreationThatARegistryOutageRefuses() {
        appendRecord(0, registry.registerSchema("events-value", SCHEMA.formatted(QUANTITY_FIELD)), 5L);
        registry.setReachable(false);

        assertThatThrownBy(() -> execute("CREATE QUERY refused WITH ('format' = 'json') AS SELECT name FROM events"))
                .hasMessageContaining("cannot be reached");

        assertThat(simulator.awaitResult(client.describeTopic("bullpen.results.refused")))
                .isEmpty();
    }

    private void runFeed(int durationMillis, int schemaId, Long quantity) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendRecord(0, schemaId, quantity);
            appendRecord(1, schemaId, quantity);
            simulator.runFor(100);
        }
    }

    private void appendRecord(int partition, int schemaId, Long quantity) {
        ByteWriter value = new ByteWriter();
        value.writeByte(0);
        value.writeInt(Integer.reverseBytes(schemaId));
        if (quantity != null) {
            value.writeVarint(quantity);
        }
        value.writeString("k" + partition);
        value.writeVarint(simulator.getEpochMillis());
        log.appendRecord(new LogPartition("events", partition), null, value.toSlice(), Map.of());
    }
}
