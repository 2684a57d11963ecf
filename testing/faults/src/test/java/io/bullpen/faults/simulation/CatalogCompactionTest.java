package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StoredFormat;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.lifecycle.schema.RowEdit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogCompactionTest extends ClusterFixture implements ClusterInternals {
    private static final LogPartition CATALOG = Namespace.DEFAULT.getCatalogPartition();

    @Test
    void nodesContinueFromTheSnapshotOfAnIdleStream() {
        startCluster("2 s");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, label VARCHAR)");
        // The snapshot needs several records.
        RowEdit edit = RowEdit.of(true, List.of(), List.of(List.of("k0", "x".repeat(600_000))));
        simulator.awaitResult(
                cluster.editCatalog(editor -> editor.editRows("names", _ -> edit, SimulatedCluster.USER, _ -> {})));
        cluster.startCoordinator("standby");
        runFeed(3000);
        cluster.getProcess("standby").pause(Duration.ofMinutes(63).toMillis());

        simulator.runFor(Duration.ofMinutes(63).toMillis());

        assertThat(getCatalog().version()).isGreaterThan(100);
        assertThat(countRecords(CATALOG.topic())).isLessThan(10);
        assertThat(simulator.awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT)))
                .isEqualTo(getCatalog());

        // The standby's next offset was deleted, and the worker begins at offset 0.
        cluster.getProcess("coordinator").kill();
        cluster.getProcess("worker").kill();
        cluster.restartNode("worker");
        appendEvent(1, 600_000);
        runFeed(20_000);
        simulator.runFor(10_000);

        assertOutputEqualsReference();
        assertThat(countRecords("bullpen.results.totals")).isEqualTo(460);
        assertThat(countRecords("bullpen.late.events")).isEqualTo(1);
    }

    @Test
    void readsFromAnyOffsetBeforeASnapshotAndRefusesALaterOne() {
        startClusterWithoutQuery("off");
        Coordinator leader = cluster.findLeader().orElseThrow();
        long lastSnapshotOffset = 0;
        for (int round = 0; round < 2; round++) {
            lastSnapshotOffset = log.listOffsets(CATALOG.topic()).getFirst().end();
            simulator.awaitResult(leader.recordChanges(_ -> List.of(new CatalogChange.TakeSnapshot())));
            execute("CREATE TABLE names%d (name VARCHAR PRIMARY KEY)".formatted(round));
            simulator.runFor(1000);
        }

        for (long offset = 0; offset <= lastSnapshotOffset; offset++) {
            simulator.awaitResult(client.deleteRecords(CATALOG, offset));
            assertThat(simulator.awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT)))
                    .isEqualTo(getCatalog());
        }

        simulator.awaitResult(client.deleteRecords(CATALOG, lastSnapshotOffset + 1));
        assertThatThrownBy(() -> simulator.awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT)))
                .hasStackTraceContaining("no snapshot follows");
        cluster.startWorker("new", 1);
        assertThatThrownBy(() -> simulator.runFor(2000)).hasStackTraceContaining("no snapshot follows");
    }

    @Test
    void splitsTheReferenceRowsOfASnapshotAndIgnoresAnIncompleteOne() {
        startClusterWithoutQuery("off");
        execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, label VARCHAR)");
        List<List<String>> rows = IntStream.range(0, 30)
                .mapToObj(index -> List.of("k" + index, "x".repeat(100_000)))
                .toList();
        for (ReferenceEntry.Change change : List.of(
                new ReferenceEntry.Change(1, false, List.of(), rows),
                new ReferenceEntry.Change(2, false, rows.subList(1, 30), rows.subList(5, 30)),
                new ReferenceEntry.Change(3, true, List.of(), List.of()),
                new ReferenceEntry.Change(3, true, List.of(), rows))) {
            simulator.awaitResult(recordChange(new CatalogChange.ChangeReference("names", change)));
        }
        var expectedTables = getCatalog().references();
        long firstOffset = getEndOffset();

        var interrupted = recordChange(new CatalogChange.TakeSnapshot());
        assertThat(simulator.runUntil(() -> getEndOffset() > firstOffset + 20, 10_000))
                .isTrue();
        cluster.getProcess("coordinator").kill();
        cluster.restartNode("coordinator");
        simulator.runFor(20_000);
        long secondOffset = getEndOffset();
        simulator.awaitResult(recordChange(new CatalogChange.TakeSnapshot()));
        simulator.runFor(1000);

        assertThat(interrupted).isNotCompleted();
        ByteWriter value = new ByteWriter();
        simulator.awaitResult(PartitionScanner.scanAll(client, Runnable::run, CATALOG, record -> {
            if (StoredFormat.CATALOG.decodeRecord(record, value)) {
                assertThat(value.getLength()).as("bytes of one JSON value").isLessThan(6 << 20);
                value.setLength(0);
            }
        }));
        for (long offset : List.of(firstOffset, firstOffset + 5, secondOffset)) {
            simulator.awaitResult(client.deleteRecords(CATALOG, offset));
            Catalog restored = simulator.awaitResult(CatalogLog.readCatalog(client, Namespace.DEFAULT));
            assertThat(restored.references().equals(expectedTables))
                    .as("equal tables from offset %d", offset)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void keepsOneAdvanceBetweenMarksUnlessARecordWasLateOrRejected(long lateCount, long rejectedCount) {
        startClusterWithoutQuery("off");
        List<SourcePoint> advances = Stream.of(0, 1)
                .flatMap(partition ->
                        Stream.of(5, 10, 12, 19, 20).map(offset -> new SourcePoint(partition, offset, offset)))
                .toList();

        Catalog catalog = getCatalog()
                .apply(List.of(
                        new CatalogChange.AdvanceWatermarks("events", advances),
                        createMark(10, RecordCounts.ZERO),
                        createMark(20, new RecordCounts(0, lateCount, rejectedCount))));

        assertThat(catalog.getStream("events").advances())
                .extracting(advance -> advance.partition() + ":" + advance.offset())
                .containsExactly("0:5", "0:19", "0:20", "1:5", "1:10", "1:12", "1:19", "1:20");
    }

    @Test
    @ExpectedFailure(bug = "K35", message = "stored query versions")
    void forgetsReplacedDefinitionsWhoseRecordsHaveExpired() {
        startClusterWithoutQuery("off");
        for (int version = 0; version < 5; version++) {
            execute("CREATE OR REPLACE QUERY names AS SELECT name, %d AS version FROM events".formatted(version));
            runFeed(3000);
        }
        log.expireRecords("bullpen.results.names");
        runFeed(10_000);
        expireEvents(150);
        runFeed(60_000);

        assertThat(getCatalog().queries().size()).as("stored query versions").isOne();
    }

    @Test
    void thinsTheOldMarksOfATopicWithoutRetention() {
        startClusterWithoutQuery("off");

        Catalog catalog = getCatalog()
                .apply(IntStream.rangeClosed(1, 4000)
                        .mapToObj(index -> createMark(index, RecordCounts.ZERO))
                        .toList());

        assertThat(catalog.getStream("events").marks())
                .extracting(ReplayMark::timeNanos)
                .hasSize(1100)
                .startsWith(1L)
                .endsWith(3997L, 3998L, 3999L, 4000L)
                .anyMatch(timeNanos -> timeNanos > 1 && timeNanos < 100);
    }

    @Test
    void thinsTheMarksForThoseOfARemovedDataflow() {
        startCluster("off");
        int dataflowId = getProgress("totals").entry().dataflowId();
        List<SourcePoint> points = List.of(new SourcePoint(0, 1, 0), new SourcePoint(1, 1, 0));
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> IntStream.rangeClosed(1, 1100)
                        .<CatalogChange>mapToObj(index -> new CatalogChange.AddMark(
                                "events", new ReplayMark(dataflowId + 1, index, points), List.of(0L, 0L)))
                        .toList()));
        runFeed(3000);

        execute("DROP QUERY totals");
        simulator.runFor(5000);

        assertThat(getCatalog().getStream("events").marks())
                .hasSize(1100)
                .anyMatch(mark -> mark.dataflowId() == dataflowId && !mark.hasCounts());
    }

    private CompletableFuture<Catalog> recordChange(CatalogChange change) {
        return cluster.findLeader().orElseThrow().recordChanges(_ -> List.of(change));
    }

    private long getEndOffset() {
        return log.listOffsets(CATALOG.topic()).getFirst().end();
    }

    /** Returns a mark whose time, offsets and watermarks are {@code position}. Only partition 1 has {@code counts}. */
    private static CatalogChange createMark(long position, RecordCounts counts) {
        List<SourcePoint> points =
                List.of(new SourcePoint(0, position, position), new SourcePoint(1, position, position, counts));
        return new CatalogChange.AddMark("events", new ReplayMark(2, position, points), List.of(0L, 0L));
    }
}
