package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Json;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.PathStep;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Continues clusters whose topics were written by a release. Never record a fixture again to make this test pass. */
class UpgradeTest extends ClusterFixture implements ClusterInternals {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Json STORED_JSON = Json.forStoredData(
            CatalogChange.class,
            DataflowChange.class,
            LogicalNode.class,
            ColumnSource.class,
            PathStep.class,
            Expression.class,
            PositionLog.Progress.class);

    UpgradeTest() {
        super(1L << 31);
    }

    /** The sources lack the records below the checkpoints, so the state can only come from those. */
    @ParameterizedTest(name = "{0} on {1} tasks, second restart: {2}")
    @CsvSource({
        "8f81eaf/aggregates, 4, false",
        "8f81eaf/aggregates, 3, true",
        "8f81eaf/sharing, 1, false",
        "8f81eaf/sharing, 4, true",
        "8f81eaf/input-rules, 2, false",
        "8f81eaf/input-rules, 3, true",
        "8f81eaf/partitioned, 3, true",
        "8f81eaf/plan-changes, 5, false",
        "8f81eaf/complete-merge, 3, false",
        "8f81eaf/pending-merge, 2, true",
        "9980c942/aggregates, 3, true",
        "9980c942/sharing, 4, true",
        "9980c942/input-rules, 2, false",
        "9980c942/partitioned, 3, false",
        "9980c942/plan-changes, 5, false",
        "9980c942/joins, 3, false",
        "9980c942/joins, 4, true",
        "9980c942/archive, 3, false",
        "9980c942/archive, 1, true",
        "9980c942/complete-merge, 3, false",
        "9980c942/pending-merge, 2, true",
        "2c594c4d/aggregates, 3, true",
        "2c594c4d/sharing, 4, true",
        "2c594c4d/input-rules, 2, false",
        "2c594c4d/partitioned, 3, false",
        "2c594c4d/plan-changes, 5, false",
        "2c594c4d/joins, 3, false",
        "2c594c4d/joins, 4, true",
        "2c594c4d/archive, 3, false",
        "2c594c4d/archive, 1, true",
        "2c594c4d/window-kinds, 3, false",
        "2c594c4d/window-kinds, 2, true",
        "2c594c4d/complete-merge, 3, false",
        "2c594c4d/pending-merge, 2, true",
        "35bd653a/aggregates, 3, true",
        "35bd653a/sharing, 4, false",
        "35bd653a/input-rules, 2, false",
        "35bd653a/partitioned, 3, false",
        "35bd653a/plan-changes, 5, false",
        "35bd653a/joins, 4, true",
        "35bd653a/archive, 3, false",
        "35bd653a/window-kinds, 2, true",
        "35bd653a/changes, 3, false",
        "35bd653a/changes, 2, true",
        "35bd653a/complete-merge, 3, false",
        "35bd653a/pending-merge, 2, true"
    })
    void continuesWithTheOutputOfTheRelease(String name, int taskCount, boolean restartsAgain) throws IOException {
        ReleaseFixture fixture = restoreFixture(name);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", taskCount);
        simulator.runFor(6000);
        List<ReleaseFixture.InputRecord> input = fixture.laterInput();
        appendInput(input.subList(0, input.size() / 2));
        if (restartsAgain) {
            cluster.getProcess("worker").kill();
            cluster.startWorker("worker", 2);
        }
        appendInput(input.subList(input.size() / 2, input.size()));
        simulator.runFor(2000);
        fixture.finalStatements().forEach(this::execute);
        simulator.runFor(10_000);

        assertThat(getCatalog().dataflows().values())
                .filteredOn(dataflow -> !dataflow.table().equals("failed"))
                .extracting(DataflowEntry::error)
                .containsOnlyNulls();
        SortedMap<String, String> actual = ReleaseFixture.summarizeOutput(log, fixture.topics());
        assertThat(fixture.expectedOutput().entrySet())
                .isNotEmpty()
                .filteredOn(expected -> !expected.getValue().equals(actual.get(expected.getKey())))
                .map(expected -> "%s has %s, expected %s%n"
                        .formatted(expected.getKey(), actual.get(expected.getKey()), expected.getValue()))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "8f81eaf/sharing",
                "8f81eaf/partitioned",
                "8f81eaf/plan-changes",
                "8f81eaf/complete-merge",
                "9980c942/sharing",
                "9980c942/partitioned",
                "9980c942/plan-changes",
                "9980c942/joins",
                "9980c942/archive",
                "9980c942/complete-merge",
                "2c594c4d/sharing",
                "2c594c4d/partitioned",
                "2c594c4d/plan-changes",
                "2c594c4d/joins",
                "2c594c4d/archive",
                "2c594c4d/complete-merge",
                "35bd653a/sharing",
                "35bd653a/plan-changes",
                "35bd653a/joins",
                "35bd653a/changes",
                "35bd653a/complete-merge"
            })
    void preservesEveryStoredField(String name) throws IOException {
        String positionPrefix = Namespace.DEFAULT.getSharedPositionPartition().topic();
        List<LogPartition> positionPartitions = restoreFixture(name).topics().stream()
                .filter(topic -> topic.name().startsWith(positionPrefix))
                .map(topic -> new LogPartition(topic.name(), 0))
                .toList();
        for (byte[] value : readValues(List.of(Namespace.DEFAULT.getCatalogPartition()), StoredFormat.CATALOG)) {
            assertPreserved(
                    value, MAPPER.readTree(value).has("changes") ? CatalogLog.Transaction.class : Catalog.class);
        }
        for (byte[] value : readValues(positionPartitions, StoredFormat.POSITION)) {
            try (InputStream json = new InflaterInputStream(new ByteArrayInputStream(value))) {
                assertPreserved(json.readAllBytes(), PositionLog.Progress.class);
            }
        }
    }

    @Test
    void doesNotRecreateTheDeletedPositionTopicOfARelease() throws IOException {
        restoreFixture("2c594c4d/aggregates");
        String topic = Namespace.DEFAULT.getSharedPositionPartition().topic();
        log.deleteTopic(topic);
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 2);
        simulator.runFor(30_000);

        assertThat(log.listOffsets(topic)).isEmpty();
        assertThat(simulator
                        .awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT))
                        .dataflows()
                        .values())
                .isNotEmpty()
                .noneMatch(dataflow -> dataflow.generation().active());
    }

    @ParameterizedTest
    @ValueSource(strings = {"8f81eaf/complete-merge", "9980c942/complete-merge", "2c594c4d/complete-merge"})
    void letsTheUsersOfAReleaseReadEverything(String name) throws IOException {
        restoreFixture(name);
        Catalog catalog = simulator.awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT));

        assertThat(catalog.findUser("analyst").orElseThrow().administrator()).isFalse();
        assertThat(new ReadAccess(catalog, SessionUser.ofAuthenticated("analyst", catalog)).canReadAll())
                .isTrue();
    }

    @Test
    void appliesTheCurrentRulesToLaterRecords() throws IOException {
        restoreFixture("8f81eaf/input-rules");
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 2);
        simulator.runFor(10_000);

        long nowMillis = simulator.getEpochMillis();
        String value = "{\"name\":\"new\",\"seen\":\"2026-03-01T00:00:00+0000\",\"ts\":%d}".formatted(nowMillis);
        new ReleaseFixture.InputRecord("events", 0, nowMillis, value).appendTo(log);
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:03:00' FORCE");
        simulator.runFor(3000);

        assertThat(readResults("totals"))
                .anyMatch(row -> row.contains("2026-03-01"))
                .noneMatch(row -> row.contains("2026-02-19"));
    }

    private ReleaseFixture restoreFixture(String name) throws IOException {
        ReleaseFixture fixture = ReleaseFixture.readResource(name);
        simulator.runFor(fixture.restartMillis());
        for (ReleaseFixture.Topic topic : fixture.topics()) {
            log.restoreTopic(
                    topic.name(),
                    topic.id(),
                    topic.partitions().stream()
                            .map(partition -> new OffsetRange(partition.startOffset(), partition.endOffset()))
                            .toList());
            for (int index = 0; index < topic.partitions().size(); index++) {
                for (ReleaseFixture.StoredRecord record :
                        topic.partitions().get(index).records()) {
                    log.restoreRecord(
                            new LogPartition(topic.name(), index),
                            record.offset(),
                            record.timestampMillis(),
                            ReleaseFixture.toBytes(record.key()),
                            ReleaseFixture.toBytes(record.value()));
                }
            }
        }
        return fixture;
    }

    private void appendInput(List<ReleaseFixture.InputRecord> records) {
        long previousMillis = records.getFirst().timestampMillis();
        for (ReleaseFixture.InputRecord record : records) {
            simulator.runFor(record.timestampMillis() - previousMillis);
            previousMillis = record.timestampMillis();
            record.appendTo(log);
        }
    }

    private List<byte[]> readValues(List<LogPartition> partitions, StoredFormat format) {
        List<byte[]> values = new ArrayList<>();
        ByteWriter value = new ByteWriter();
        for (LogPartition partition : partitions) {
            RecordCursor records = log.readCommitted(
                            partition,
                            log.listOffsets(partition.topic()).getFirst().start())
                    .records();
            while (records.advance()) {
                if (format.decodeRecord(records, value)) {
                    values.add(value.toSlice().copyBytes());
                    value.setLength(0);
                }
            }
        }
        assertThat(values).isNotEmpty();
        return values;
    }

    /** Decodes {@code json} and encodes it again, which may add fields but must not lose or change one. */
    private static void assertPreserved(byte[] json, Class<?> type) throws IOException {
        ByteSlice encoded = STORED_JSON.encodeValue(STORED_JSON.decodeValue(ByteSlice.of(json), type));
        assertContained(MAPPER.readTree(json), MAPPER.readTree(encoded.copyBytes()), "");
    }

    private static void assertContained(JsonNode expected, JsonNode actual, String path) {
        if (expected.isObject()) {
            // Any thread of a worker's pool runs a task's work, so the thread of a slot has no meaning.
            expected.properties().stream()
                    .filter(field -> !field.getKey().equals("threadIndex"))
                    .forEach(field -> assertContained(
                            field.getValue(), actual.path(field.getKey()), path + "/" + field.getKey()));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as(path).isEqualTo(expected.size());
            for (int index = 0; index < expected.size(); index++) {
                assertContained(expected.get(index), actual.get(index), path + "/" + index);
            }
        } else {
            assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
        }
    }
}
