package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.session.value.ResultCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;

/** A fixture for sessions on several threads, whose simulated log advances beside the test. */
abstract class LiveFixture extends SessionFixture {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<SqlSession> sessions = new CopyOnWriteArrayList<>();

    LiveFixture() {
        // A feed that fetches without a pause would hardly ever release the simulator.
        logCallListener = () -> LockSupport.parkNanos(100_000);
    }

    @AfterEach
    void closeSessions() {
        sessions.forEach(SqlSession::close);
    }

    @Override
    void appendValue(String topic, int partition, String value) {
        synchronized (simulator) {
            super.appendValue(topic, partition, value);
        }
    }

    ResultCursor<List<Object>> openRows(SqlEngine target, String sql) throws InterruptedException {
        SqlSession session = target.openSession("analyst", _ -> {});
        sessions.add(session);
        return ((Result.Rows) session.parseCommands(sql)
                        .getFirst()
                        .prepareExecution()
                        .action()
                        .execute())
                .cursor();
    }

    static List<List<Object>> readRows(ResultCursor<List<Object>> cursor, int rowCount) throws InterruptedException {
        List<List<Object>> rows = new ArrayList<>();
        while (rows.size() < rowCount) {
            rows.addAll(cursor.readBatch());
        }
        return rows;
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        for (long startNanos = System.nanoTime(); !condition.call(); Thread.sleep(2)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("time until the condition holds")
                    .isLessThan(TIMEOUT);
        }
    }
}
