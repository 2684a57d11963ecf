package io.bullpen.faults.history;

import io.bullpen.benchmark.ClusterClient;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.CommandException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Sends statements to one coordinator. Most insert a row into a table that no query reads, which measures when SQL is
 * available. The others create, replace or drop a query, or change a sector.
 */
public final class StatementClient implements AutoCloseable {
    public static final String CREATE_PROBE_TABLE = "CREATE TABLE probes (name VARCHAR PRIMARY KEY)";

    private static final int MAX_QUERY_COUNT = 3;
    private static final List<String> QUERY_TEMPLATES = List.of(
            "SELECT symbol, trade_time, SUM(quantity + %d) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 20 PRECEDING) AS total FROM trades WHERE venue = 'IEXG'",
            "SELECT sector, window_end, SUM(quantity + %d) AS total FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '2' SECOND)) t JOIN symbols s ON t.symbol = s.symbol GROUP BY sector, window_start, window_end");

    private final String url;
    private final String clientName;
    private final List<String> symbols;
    private final RandomGenerator random;
    private final Queue<Acknowledged> acknowledged = new ConcurrentLinkedQueue<>();
    private final Deque<OwnQuery> queries = new ArrayDeque<>();
    private final Set<String> attemptedDrops = new HashSet<>();
    private final ClientLoop loop;
    private volatile long lastSuccessfulStartMillis;
    private boolean catchUpRequested;
    private int statementNumber;

    /** A statement that succeeded at {@code timeMillis}, so the catalog must satisfy {@code effect}. */
    public record Acknowledged(String sql, long timeMillis, Predicate<CatalogHistory> effect) {}

    private record OwnQuery(String name, String template) {}

    public StatementClient(String url, String clientName, List<String> symbols, RandomGenerator random) {
        this.url = url;
        this.clientName = clientName;
        this.symbols = symbols;
        this.random = random;
        loop = new ClientLoop(clientName, Duration.ofMillis(400), this::sendStatement);
    }

    public List<Acknowledged> listAcknowledged() {
        return List.copyOf(acknowledged);
    }

    /** Returns true if a statement that was sent after {@code timeMillis} has succeeded. */
    public boolean hasSucceededSince(long timeMillis) {
        return lastSuccessfulStartMillis > timeMillis;
    }

    @Override
    public void close() {
        loop.close();
    }

    private void sendStatement() {
        String name = clientName + "_" + ++statementNumber;
        Predicate<CatalogHistory> hasValue =
                history -> history.referenceValues().contains(name);
        int choice = random.nextInt(50);
        if (choice == 0) {
            String symbol = symbols.get(random.nextInt(Math.min(symbols.size(), 10)));
            tryExecute("UPDATE symbols SET sector = '%s' WHERE symbol = '%s'".formatted(name, symbol), hasValue);
        } else if (choice == 1 && !queries.isEmpty()) {
            defineQuery("CREATE OR REPLACE", queries.getLast(), "");
        } else if (choice == 2 && !queries.isEmpty()) {
            String dropped = queries.removeFirst().name();
            attemptedDrops.add(dropped);
            tryExecute("DROP QUERY " + dropped, history -> !history.hasCurrentQuery(dropped));
        } else if (choice < 5 && queries.size() < MAX_QUERY_COUNT) {
            OwnQuery query = new OwnQuery(name, QUERY_TEMPLATES.get(random.nextInt(QUERY_TEMPLATES.size())));
            if (defineQuery("CREATE", query, "")) {
                queries.addLast(query);
            }
        } else if (choice == 5 && !catchUpRequested) {
            // It is never dropped, so that the run includes its merge.
            catchUpRequested = true;
            defineQuery("CREATE", new OwnQuery(name, QUERY_TEMPLATES.getLast()), " WITH ('start' = 'earliest')");
        } else {
            tryExecute("INSERT INTO probes VALUES ('%s')".formatted(name), hasValue);
        }
    }

    private boolean defineQuery(String command, OwnQuery query, String options) {
        String select = query.template().replace("%d", Integer.toString(statementNumber));
        return tryExecute(
                "%s QUERY %s%s AS %s".formatted(command, query.name(), options, select),
                history -> history.listVersions(query.name()).stream()
                                .anyMatch(entry -> entry.sql().contains(select))
                        && (history.hasCurrentQuery(query.name()) || attemptedDrops.contains(query.name())));
    }

    /** Returns false if the statement failed or its outcome is unknown. */
    private boolean tryExecute(String sql, Predicate<CatalogHistory> effect) {
        long startMillis = System.currentTimeMillis();
        // The timeout grows with the outage, so that a slow cluster is not taken for an unavailable one.
        long timeoutSeconds = Math.clamp((startMillis - lastSuccessfulStartMillis) / 1000, 3, 60);
        try (Connection connection = SqlConnections.openConnection(url + "&socketTimeout=" + timeoutSeconds)) {
            new ClusterClient(() -> connection).executeStatements(List.of(sql));
            acknowledged.add(new Acknowledged(sql, System.currentTimeMillis(), effect));
            lastSuccessfulStartMillis = startMillis;
            return true;
        } catch (SQLException failure) {
            if (String.valueOf(failure.getSQLState()).matches("XX...|42...")) {
                throw new AssertionError("no fault explains the failure of: " + sql, failure);
            }
            return false;
        } catch (CommandException _) {
            return false;
        }
    }
}
