package io.bullpen.faults.process;

import io.bullpen.benchmark.ClusterClient;
import io.bullpen.catalog.Namespace;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.local.Polling;
import io.bullpen.environment.log.LogService;
import io.bullpen.faults.history.KafkaClients;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;

/** Faults that need a query of their own. Each removes it again, and the audit ignores its topics. */
record QueryFaults(TestCluster cluster, Consumer<String> log) {
    static final String NAME_PREFIX = "temporary_";

    /** Is below the minute after which Kafka aborts the transaction of a writer that nothing has fenced. */
    private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(50);

    private static final Duration STATE_TIMEOUT = Duration.ofMinutes(3);
    private static final int MAX_ATTEMPT_COUNT = 30;

    /** Deletes the topic of a new query, which must then fail. The repair resumes it. */
    Repair deleteResultTopic() throws IOException, InterruptedException {
        String name = createName();
        executeStatements("CREATE QUERY IF NOT EXISTS %s AS SELECT trade_time FROM trades".formatted(name));
        awaitQuery(name, "running");
        try (Admin admin = new KafkaClients(cluster.getBootstrapServers()).createAdmin()) {
            admin.deleteTopics(List.of(Namespace.DEFAULT.getResultTopic(name)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
        awaitQuery(name, "failed");
        return () -> {
            executeStatements("ALTER QUERY %s RESUME".formatted(name));
            awaitQuery(name, "running|catching-up|isolated");
            executeStatements("DROP QUERY %s PURGE".formatted(name));
        };
    }

    /** Removes another table's dataflow while the transactions of {@code worker} are open and its failure is undetected. */
    Repair pauseThenDropQuery(TestNode worker) throws IOException, InterruptedException {
        String name = createName();
        try (LogService kafka = new KafkaLogService(cluster.getBootstrapServers(), Map.of())) {
            kafka.createTopic(name, 1, Map.of()).join();
        }
        executeStatements(
                """
                CREATE TABLE IF NOT EXISTS %s (t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '1' SECOND)
                WITH ('topic' = '%1$s', 'format' = 'json')""".formatted(name), "CREATE QUERY IF NOT EXISTS %s_rows AS SELECT t FROM %1$s".formatted(name));
        awaitQuery(name + "_rows", "stalled");
        Repair resume = worker.pause();
        executeStatements("DROP QUERY %s_rows PURGE".formatted(name), "DROP TABLE %s PURGE".formatted(name));
        log.accept("  dropped " + name);
        return resume;
    }

    private static String createName() {
        return NAME_PREFIX + System.currentTimeMillis();
    }

    /** Waits until the state matches {@code statePattern}. A query that runs must also have committed a row. */
    private void awaitQuery(String name, String statePattern) throws IOException, InterruptedException {
        List<String> matches = new ArrayList<>();
        Polling.waitUntil(STATE_TIMEOUT, () -> {
            callCluster(client -> client.visitRows("SHOW QUERIES", row -> {
                String state = row.getString("state");
                boolean lacksRows = state.matches("running|catching-up|isolated") && row.getLong("rows") == 0;
                if (row.getString("name").equals(name) && state.matches(statePattern) && !lacksRows) {
                    matches.add(state);
                }
            }));
            return !matches.isEmpty();
        });
        if (matches.isEmpty()) {
            throw new AssertionError("query %s is not %s after %s".formatted(name, statePattern, STATE_TIMEOUT));
        }
        log.accept("  %s is %s".formatted(name, matches.getFirst()));
    }

    private void executeStatements(String... statements) throws IOException, InterruptedException {
        callCluster(client -> client.executeStatements(List.of(statements)));
    }

    /** Repeats a call that a change of the leader has interrupted, as docs/statements.md tells clients to. */
    private void callCluster(ClientCall call) throws IOException, InterruptedException {
        String url = cluster.listSqlUrls().getFirst() + "&socketTimeout=" + STATEMENT_TIMEOUT.toSeconds();
        for (int attempt = 1; ; attempt++) {
            try (Connection connection = SqlConnections.openConnection(url)) {
                call.run(new ClusterClient(() -> connection));
                return;
            } catch (SQLException | CommandException failure) {
                String state = failure instanceof SQLException error ? String.valueOf(error.getSQLState()) : "57P03";
                if (attempt > 1 && String.valueOf(failure.getMessage()).contains("is not suspended")) {
                    return;
                }
                if (attempt == MAX_ATTEMPT_COUNT || !state.matches("40003|57P03")) {
                    throw new AssertionError(
                            "a statement failed although the coordinators and the brokers run", failure);
                }
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    @FunctionalInterface
    private interface ClientCall {
        void run(ClusterClient client) throws IOException, SQLException;
    }
}
