package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.dataflow.protocol.QueryDiagnostics;
import io.bullpen.dataflow.protocol.RecentOutcomes;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.WriterStatus;
import io.bullpen.environment.log.BrokerDelay;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The causes and figures that follow from what two tasks report. */
class BottleneckTest extends SessionFixture {
    private static final LatencyParts LATENCY = new LatencyParts(40, 300, 100, 20, 250);

    @BeforeEach
    void createQueries() throws Exception {
        appendTrade(0, -60_000);
        execute(CREATE_TRADES
                + "; CREATE QUERY q AS SELECT symbol FROM trades; CREATE QUERY r AS SELECT ts FROM trades");
    }

    @Test
    void followsTheSlowestTaskOfEachPhase() throws Exception {
        reportTasks(
                0,
                50,
                0,
                describeTask(LATENCY, 0.2, 0, 0),
                describeTask(new LatencyParts(90, 250, 30, 110, 200), 0.1, 0, 0));

        assertThat(queryRows(
                        "SHOW LATENCY",
                        "total_millis",
                        "source_millis",
                        "watermark_millis",
                        "compute_millis",
                        "exchange_millis",
                        "commit_millis"))
                .containsOnly("710|90|250|100|40|230");
        assertThat(
                        queryRows(
                                "SELECT records_per_second, slowest_worker, slowest_broker, slowest_partition FROM bullpen_latency"))
                .containsOnly("2000|w0|kafka:9092|trades/0");
        assertThat(queryRows("SHOW QUERIES", "detail")).containsOnly("NULL");
    }

    @Test
    void estimatesNoHeadroomForBusyThreads() throws Exception {
        reportTasks(0, 50, 0, describeTask(LATENCY, 1, 0, 0), describeTask(LATENCY, 0.5, 0, 0));

        assertThat(queryRows("SHOW LATENCY", "max_records_per_second")).containsOnly("2000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1   | 0.9 | 0   | 0    | 50 | 0    | the workers have too few cores
            1   | 0.3 | 0   | 0    | 50 | 0    | worker w0 is 100% busy and the others 30%
            1   | 0.9 | 0   | 0    | 80 | 0    | query q takes 80% of the time
            1   | 0.9 | 0   | 5000 | 80 | 0    | worker w0 is paging: it reads 5000 pages per second
            1   | 0.9 | 0   | 0    | 50 | 3000 | the workers have too few cores
            0.1 | 0.1 | 0.8 | 0    | 50 | 0    | all workers wait for each other's rows for 80%
            0.1 | 0.1 | 0   | 0    | 80 | 1200 | Kafka takes 1200 ms for a commit of results, and the broker at kafka:9092
            """)
    void namesTheCauseOfABacklog(
            double firstLoad,
            double secondLoad,
            double exchangingShare,
            double pageReadRate,
            double cpuPercent,
            long commitMillis,
            String expected)
            throws Exception {
        reportTasks(
                1_000_000,
                cpuPercent,
                commitMillis,
                describeTask(
                        new LatencyParts(40, 300, 100, 20, commitMillis), firstLoad, exchangingShare, pageReadRate),
                describeTask(LATENCY, secondLoad, exchangingShare, 0));

        assertThat(queryRows("SHOW QUERIES", "detail"))
                .hasSize(2)
                .allSatisfy(detail -> assertThat(detail).startsWith(expected));
    }

    private static TaskPerformance describeTask(
            LatencyParts latency, double load, double exchangingShare, double pageReadRate) {
        return new TaskPerformance(
                latency,
                load,
                exchangingShare,
                0,
                load,
                0.5,
                pageReadRate,
                0,
                new TaskPerformance.Load(1000, load),
                new BrokerDelay("kafka:9092", 300));
    }

    /** Query {@code q} has {@code cpuPercent}, and {@code r} has the rest. */
    private void reportTasks(long lag, double cpuPercent, long commitMillis, TaskPerformance... tasks) {
        DataflowEntry dataflow = getDataflow("q");
        List<Generation.TaskSlot> slots = new ArrayList<>();
        List<ClusterStatus.WorkerStatus> workers = new ArrayList<>();
        for (int index = 0; index < tasks.length; index++) {
            var partition = new TaskStatus.PartitionStatus(
                    "trades",
                    index,
                    0,
                    lag,
                    toNanos(2000 + index),
                    0,
                    0,
                    RecentOutcomes.NONE,
                    null,
                    null,
                    List.of(),
                    null);
            var task = new TaskStatus(
                    dataflow.id(),
                    1,
                    index,
                    toNanos(1000),
                    List.of(partition),
                    RowCounts.ZERO,
                    Map.of(),
                    Map.of(TaskMetric.LAST_COMMIT_MILLIS, commitMillis),
                    null,
                    QueryDiagnostics.EMPTY,
                    null,
                    WriterStatus.INITIAL,
                    tasks[index]);
            slots.add(new Generation.TaskSlot("w" + index, 1, "host:" + index, 1));
            workers.add(new ClusterStatus.WorkerStatus(
                    "w" + index, "host:" + index, 1, ClusterStatus.State.ACTIVE, false, 20, List.of(task)));
        }
        var recovery = new Generation.Recovery(
                1,
                Checkpoint.createInitial(Position.BEGINNING, List.of()),
                OutputPositions.NONE,
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
        control.applyChanges(List.of(dataflow.withGeneration(new Generation(1, true, slots, recovery))));
        control.status = new ClusterStatus(workers)
                .withFigures(
                        toNanos(2000) / 1_000_000,
                        Map.of(
                                getQuery("q").query().id(), new QueryFigures(cpuPercent, 0L, 0.0),
                                getQuery("r").query().id(), new QueryFigures(100 - cpuPercent, 0L, 0.0)));
    }
}
