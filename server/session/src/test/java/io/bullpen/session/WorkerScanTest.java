package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.environment.WorkQueue;
import io.bullpen.session.read.SegmentScanner;
import io.bullpen.simulation.Simulator;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A range has the same result whether the coordinator reads it, or workers read speculative segments of it. */
class WorkerScanTest extends SessionFixture {
    private static final int RECORD_COUNT = 240_000;
    private static final String RANGE = "ts >= '2027-01-07 23:55:10' AND ts < '2027-01-07 23:58:50'";

    private final AtomicInteger requestCounter = new AtomicInteger();

    /** Record i is about i ms after 23:55. Some are late, some are invalid, and a few are so far ahead that thousands after them are late. */
    @BeforeEach
    void appendTrades() throws InterruptedException {
        execute(CREATE_TRADES.replace("ts TIMESTAMP", "id BIGINT, price DECIMAL(12, 2), note VARCHAR, ts TIMESTAMP")
                + ";" + CREATE_SYMBOLS
                + "; INSERT INTO symbols VALUES ('S0', 'x', 1), ('S1', 'x', 10), ('S2', 'y', 100)");
        Random random = new Random(1);
        for (int index = 0; index < RECORD_COUNT; index++) {
            long millis = Simulator.START_EPOCH_MILLIS
                    - 300_000
                    + index
                    + (index % 30_011 == 0 ? 9000 : -random.nextInt(250));
            String price = random.nextInt(20) == 0 ? "null" : random.nextInt(100_000) + ".25";
            appendValue(
                    "trades",
                    index % 2,
                    index % 997 == 0
                            ? "{"
                            : "{\"symbol\":\"S%d\",\"id\":%d,\"price\":%s,\"note\":\"n%d\",\"ts\":%d}"
                                    .formatted(random.nextInt(50), index, price, index % 5003, millis));
        }
    }

    @Test
    void returnsTheResultsOfTheCoordinator() throws InterruptedException {
        List<String> statements = Stream.of(
                        "SELECT COUNT(*), SUM(id), AVG(price), STDDEV_SAMP(price), MIN(note), COUNT(DISTINCT note), MAX(ts) FROM trades WHERE %s",
                        "SELECT symbol, FIRST_VALUE(id), LAST_VALUE(price), ARG_MAX(note, price), MEDIAN(price) FROM trades WHERE price > 500 AND %s GROUP BY 1 ORDER BY 1",
                        "SELECT id, COUNT(*) FROM trades WHERE %s GROUP BY id ORDER BY MOD(id, 977), id LIMIT 500",
                        "SELECT SUM(q) FROM (SELECT 1000 / (id - 200001) AS q, id, ts FROM trades) WHERE id <> 200001 AND %s",
                        "SELECT COUNT(*) FROM trades WHERE ts >= '2027-01-07 23:56:00'",
                        "SELECT * FROM trades WHERE symbol = 'S7' AND %s ORDER BY id",
                        "SELECT sector, SUM(lot * price) FROM trades JOIN symbols USING (symbol) WHERE %s GROUP BY 1 ORDER BY 1",
                        "SELECT symbol, window_start, SUM(price) FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY symbol, window_start, window_end ORDER BY 1, 2 LIMIT 1000",
                        "SELECT SUM(d) FROM (SELECT ts, id - LAG(id) OVER (PARTITION BY symbol ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) AS d FROM trades) WHERE %s")
                .map(sql -> sql.formatted(RANGE))
                .toList();
        for (String sql : statements) {
            control.status = new ClusterStatus(List.of());
            List<String> expectedRows = queryRows(sql);
            for (int failureInterval : List.of(Integer.MAX_VALUE, 3, 1)) {
                startWorker(failureInterval);
                assertThat(queryRows(sql)).as(sql).isNotEmpty().isEqualTo(expectedRows);
                assertThat(requestCounter).as(sql).hasPositiveValue();
            }
        }
    }

    @Test
    void failsAsTheCoordinatorDoes() {
        startWorker(Integer.MAX_VALUE);
        assertThatThrownBy(() -> queryRows("SELECT SUM(1000 / (id / 100 - 2000)) FROM trades WHERE " + RANGE))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("division by zero");
        assertThatThrownBy(() -> queryRows("SELECT COUNT(*) FROM trades WHERE ts < '2027-01-07 23:59:30'"))
                .hasMessageContaining("the result is not final");
    }

    @Test
    void involvesNoWorkerInASmallRange() throws InterruptedException {
        startWorker(Integer.MAX_VALUE);
        assertThat(queryRows("SELECT COUNT(*) > 0 FROM trades WHERE ts < '2027-01-07 23:55:20'"))
                .containsExactly("t");
        assertThat(requestCounter).hasValue(0);
    }

    /** One of every {@code failureInterval} requests gets no reply. */
    private void startWorker(int failureInterval) {
        var worker = new SegmentScanner(log, 4, InstantSource.system());
        requestCounter.set(0);
        control.status = new ClusterStatus(List.of(
                new ClusterStatus.WorkerStatus("w", "w:1", 4, ClusterStatus.State.ACTIVE, false, 0, List.of())));
        control.scanner = request -> requestCounter.incrementAndGet() % failureInterval == 0
                ? CompletableFuture.completedFuture(Optional.empty())
                : CompletableFuture.completedFuture(
                        Optional.of(worker.scanRecords(request, control.catalog, WorkQueue.ofExecutor(Runnable::run))
                                .join()));
    }
}
