package io.bullpen.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reference tables whose rows come from a topic. */
class ReferenceFeedTest extends ClusterFixture implements ClusterInternals {
    private static final LogPartition PARTITION = new LogPartition("names", 0);
    private static final String COLUMNS = "name VARCHAR PRIMARY KEY, revision VARCHAR";
    private static final String REVISIONS = "SELECT name, revision FROM events JOIN names USING (name)";

    @BeforeEach
    void createTopic() {
        startClusterWithoutQuery("off");
        log.ensureTopic("names", 2);
        log.markCompacted("names");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "\"%s\"", "{\"name\":\"%s\"}", "{\"schema\":{},\"payload\":{\"name\":\"%s\"}}"})
    void appliesRowsAndTombstones(String keyFormat) {
        appendRecord(keyFormat.formatted("a"), formatRow("a", "1"));
        appendRecord(keyFormat.formatted("b"), formatRow("b", "1"));
        appendRecord(keyFormat.formatted("a"), formatRow("a", "2"));
        createTable(COLUMNS, "json");
        assertThat(listRows()).containsExactlyInAnyOrder("[a, 2]", "[b, 1]");

        appendRecord(keyFormat.formatted("b"), null);
        appendRecord(keyFormat.formatted("c"), formatRow("c", "1"));
        simulator.runFor(1000);

        assertThat(listRows()).containsExactlyInAnyOrder("[a, 2]", "[c, 1]");
        assertThat(getProgress().rejectedCount()).isZero();
    }

    @Test
    void takesAColumnFromTheKeyAndOneFromAPath() {
        appendRecord("7", "{\"data\":{\"lot\":100}}");
        appendRecord("8", "{\"data\":{\"lot\":200}}");
        appendRecord("7", null);

        createTable("id BIGINT METADATA FROM 'key', lot INT PATH '$.data.lot', PRIMARY KEY (id)", "json");

        assertThat(listRows()).containsExactly("[8, 200]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}"})
    void appliesDebeziumEvents(String wrapper) {
        createTable("name VARCHAR, venue INT, revision VARCHAR NOT NULL, PRIMARY KEY (name, venue)", "debezium-json");
        String row = "{\"name\":\"%s\",\"venue\":1,\"revision\":\"%s\"}";
        String event = wrapper.formatted("{\"before\":%s,\"after\":%s,\"source\":{\"name\":\"db\"},\"op\":\"%s\"}");
        String key = wrapper.formatted("{\"name\":\"%s\",\"venue\":1}");
        for (String name : List.of("a", "b", "c", "d")) {
            appendRecord(key.formatted(name), event.formatted(null, row.formatted(name, 1), "r"));
        }
        appendRecord(key.formatted("a"), event.formatted(null, row.formatted("a", 2), "u"));
        appendRecord(key.formatted("b"), event.formatted("{\"name\":\"b\",\"venue\":1}", null, "d"));
        appendRecord(key.formatted("c"), null);
        appendRecord(key.formatted("e"), event.formatted(row.formatted("d", 1), row.formatted("e", 1), "u"));
        appendRecord(
                key.formatted("a"), event.formatted(null, row.formatted("a", "__debezium_unavailable_value"), "u"));
        simulator.runFor(1000);

        assertThat(listRows()).containsExactlyInAnyOrder("[a, 1, 2]", "[e, 1, 1]");
        assertThat(getProgress().rejectedCount()).isOne();
        assertThat(getProgress().lastRejection()).contains("offset 8", "REPLICA IDENTITY FULL");
    }

    @Test
    void readsKeysAndEventsThroughTheSchemaRegistry() {
        int keyId = log.getRegistry().registerSchema("names-key", """
                {"type":"record","name":"Key","fields":[{"name":"name","type":"string"}]}""");
        int valueId = log.getRegistry().registerSchema("names-value", """
                {"type":"record","name":"Envelope","fields":[
                  {"name":"before","type":["null",{"type":"record","name":"Value","fields":[
                    {"name":"name","type":"string"},{"name":"revision","type":"string"}]}]},
                  {"name":"after","type":["null","Value"]},{"name":"op","type":"string"}]}""");
        execute(
                "CREATE TABLE names (%s) WITH ('topic' = 'names', 'format' = 'debezium-avro-confluent', 'schema-registry-url' = 'http://registry')"
                        .formatted(COLUMNS));
        for (String name : List.of("a", "b")) {
            log.appendRecord(PARTITION, encodeAvro(keyId, name), encodeAvro(valueId, 0, 1, name, "1", "c"), Map.of());
        }
        simulator.runFor(1000);
        log.appendRecord(PARTITION, encodeAvro(keyId, "a"), null, Map.of());
        simulator.runFor(1000);

        assertThat(listRows()).containsExactly("[b, 1]");
        assertThat(getProgress().rejectedCount()).isZero();
    }

    @Test
    void reportsRecordsThatDescribeNoChange() {
        createTable(COLUMNS, "json");
        appendRecord("a", formatRow("a", "1"));
        appendRecord("b", "{\"revision\":\"1\"}");
        appendRecord("id-3", formatRow("c", "1"));
        appendRecord("id-3", null);
        simulator.runFor(1000);

        assertThat(listRows()).containsExactlyInAnyOrder("[a, 1]", "[c, 1]");
        assertThat(getProgress().rejectedCount()).isEqualTo(2);
        assertThat(getProgress().lastRejection()).contains("offset 3", "keys are not the primary key");
    }

    @Test
    void refusesAWrongFormatAndStatementsThatChangeRows() {
        appendRecord("a", formatRow("a", "1"));

        assertThatThrownBy(() -> createTable(COLUMNS, "debezium-json")).hasMessageContaining("no Debezium event");
        createTable(COLUMNS, "json");
        assertThatThrownBy(() -> simulator.awaitResult(cluster.editCatalog(editor -> editor.editRows(
                        "names", _ -> RowEdit.of(true, List.of(), List.of()), SimulatedCluster.USER, _ -> {}))))
                .hasMessageContaining("produce records to its topic");
    }

    @Test
    void refusesAQueryUntilTheTopicIsRead() {
        for (int index = 0; index < 40_000; index++) {
            appendRecord("k" + index, formatRow("k" + index, "1"));
        }
        execute("CREATE TABLE names (%s) WITH ('topic' = 'names', 'format' = 'json')".formatted(COLUMNS));
        log.setAvailable("names", false);

        assertThatThrownBy(() -> execute("CREATE QUERY revisions AS " + REVISIONS))
                .hasMessageContaining("has not read its topic");
        log.setAvailable("names", true);
        simulator.runFor(10_000);

        execute("CREATE QUERY revisions AS " + REVISIONS);
        assertThat(listRows()).hasSize(40_000);
    }

    @Test
    void deletesTheRowsWhoseTombstonesWereCompactedDuringAnOutage() {
        appendRecord("a", formatRow("a", "1"));
        appendRecord("b", formatRow("b", "1"));
        createTable(COLUMNS, "json");
        cluster.getProcess("coordinator").kill();
        appendRecord("a", null);
        appendRecord("c", formatRow("c", "1"));
        log.compactRecord(PARTITION, 0);
        log.compactRecord(PARTITION, 2);

        cluster.startCoordinator("coordinator");
        simulator.runFor(10_000);

        assertThat(listRows()).containsExactlyInAnyOrder("[b, 1]", "[c, 1]");
    }

    @Test
    void stopsAtLostRecordsUntilItIsResumed() {
        appendRecord("a", formatRow("a", "1"));
        createTable(COLUMNS, "json");
        cluster.getProcess("coordinator").kill();
        appendRecord("b", formatRow("b", "1"));
        log.expireRecords("names");
        appendRecord("c", formatRow("c", "1"));
        cluster.startCoordinator("coordinator");
        simulator.runFor(10_000);
        assertThat(getProgress().error()).contains("RESUME AFTER GAP");
        assertThat(listRows()).containsExactly("[a, 1]");

        execute("ALTER TABLE names RESUME AFTER GAP");
        simulator.runFor(3000);

        assertThat(getProgress().error()).isNull();
        assertThat(listRows()).containsExactlyInAnyOrder("[a, 1]", "[c, 1]");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void joinsTheRecordedVersionsThroughFaultsAndWithoutTheTopic(int seed) {
        var random = new Random(seed);
        Map<String, String> expected = new TreeMap<>();
        createTable(COLUMNS, "json");
        execute("CREATE QUERY revisions AS " + REVISIONS);
        for (int round = 0; round < 400; round++) {
            String name = "k" + random.nextInt(3);
            String revision = random.nextInt(5) == 0 ? null : "r" + round;
            expected.compute(
                    name,
                    (_, _) -> revision == null ? null : List.of(name, revision).toString());
            appendRecord(name, revision == null ? null : formatRow(name, revision));
            runFeed(100);
            if (round == 100) {
                execute("CREATE OR REPLACE QUERY revisions AS " + REVISIONS + " WHERE revision <> 'r0'");
            } else if (round > 100 && round < 300 && random.nextInt(50) == 0) {
                String node = random.nextBoolean() ? "coordinator" : "worker";
                cluster.getProcess(node).kill();
                cluster.restartNode(node);
            }
        }
        runFeed(5000);
        assertThat(listRows()).containsExactlyInAnyOrderElementsOf(expected.values());

        log.deleteTopic("names");
        execute("CREATE QUERY replay WITH ('start' = 'earliest') AS " + REVISIONS);
        runFeed(10_000);

        assertThat(readResults("replay").stream().distinct()).hasSizeGreaterThan(40);
        assertThat(getProgress().error()).isNotNull();
        assertOutputIsCurrent("revisions");
        assertOutputEqualsReference();
    }

    private void createTable(String columns, String format) {
        execute("CREATE TABLE names (%s) WITH ('topic' = 'names', 'format' = '%s')".formatted(columns, format));
        simulator.runFor(1000);
    }

    private void appendRecord(String key, String value) {
        log.appendRecord(PARTITION, ByteSlice.ofUtf8(key), value == null ? null : ByteSlice.ofUtf8(value), Map.of());
    }

    private static String formatRow(String name, String revision) {
        return "{\"name\":\"%s\",\"revision\":\"%s\"}".formatted(name, revision);
    }

    /** Encodes short strings, and the indexes of union branches. */
    private static ByteSlice encodeAvro(int schemaId, Object... values) {
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(ByteBuffer.allocate(5).putInt(1, schemaId).array());
        for (Object value : values) {
            bytes.write(2 * (value instanceof String text ? text.length() : (Integer) value));
            bytes.writeBytes(value instanceof String text ? text.getBytes(UTF_8) : new byte[0]);
        }
        return ByteSlice.of(bytes.toByteArray());
    }

    private ReferenceEntry getTable() {
        return getCatalog().references().get("names");
    }

    private ReferenceFeed.Progress getProgress() {
        return getTable().feed().progress();
    }

    private List<String> listRows() {
        return getTable().getNewestVersion().streamRows().map(List::toString).toList();
    }
}
