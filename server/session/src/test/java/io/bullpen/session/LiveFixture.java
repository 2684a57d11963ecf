package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import java.time.Duration;
import java.time.InstantSource;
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

    private final List<SqlEngine> otherEngines = new ArrayList<>();

    LiveFixture() {
        // A feed that fetches without a pause would hardly ever release the simulator.
        logCallListener = () -> LockSupport.parkNanos(100_000);
    }

    @AfterEach
    void closeSessions() {
        sessions.forEach(SqlSession::close);
        engine.stopIndexes();
        otherEngines.forEach(SqlEngine::stopIndexes);
    }

    @Override
    void appendValue(String topic, int partition, String value) {
        changeLog(() -> super.appendValue(topic, partition, value));
    }

    /** Returns another coordinator's engine, whose readers and indexes share {@code mebibytes}. */
    SqlEngine addEngine(int mebibytes, boolean authenticated) {
        otherEngines.add(new SqlEngine(
                control, log, Namespace.DEFAULT, InstantSource.system(), authenticated, new ReadBudget(mebibytes)));
        return otherEngines.getLast();
    }

    static Result executeAs(SqlSession session, String sql) throws InterruptedException {
        return session.parseCommands(sql).getFirst().prepareExecution().action().execute();
    }

    List<List<Object>> readAllRows(SqlEngine target, String sql) throws InterruptedException {
        List<List<Object>> rows = new ArrayList<>();
        try (var cursor = openRows(target, sql)) {
            while (rows.addAll(cursor.readBatch())) {}
        }
        return rows;
    }

    void waitForRows(String sql, String... expected) throws Exception {
        waitUntil(() -> queryRows(sql).equals(List.of(expected)));
    }

    void changeLog(Runnable change) {
        synchronized (simulator) {
            change.run();
        }
    }

    ResultCursor<List<Object>> openRows(SqlEngine target, String sql) throws InterruptedException {
        SqlSession session = target.openSession("analyst", _ -> {});
        sessions.add(session);
        return ((Result.Rows) executeAs(session, sql)).cursor();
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
