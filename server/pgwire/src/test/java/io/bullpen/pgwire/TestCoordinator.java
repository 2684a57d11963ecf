package io.bullpen.pgwire;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.LeaderEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.UserEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.StatisticsStore;
import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.graph.OperatorProfile;
import io.bullpen.environment.log.LogService;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.session.Command;
import io.bullpen.session.Execution;
import io.bullpen.session.PreparedLookup;
import io.bullpen.session.Result;
import io.bullpen.session.SqlEngine;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.InferredParameter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server for the real engine over a catalog in memory, with two additional statements whose results never end. */
final class TestCoordinator implements ClusterControl, SqlService, AutoCloseable {
    /** Returns 1, 2, 3, ... */
    static final String SELECT_UNBOUNDED = "SELECT unbounded";
    /** Blocks before its first row. */
    static final String SELECT_BLOCKED = "SELECT blocked";

    final AtomicLong incarnation = new AtomicLong();
    final AtomicLong producedRowCount = new AtomicLong();
    final Semaphore blockedCursors = new Semaphore(0);
    final Semaphore closedCursors = new Semaphore(0);
    final AtomicReference<Thread> cursorThread = new AtomicReference<>();

    private final AtomicReference<Catalog> catalog = new AtomicReference<>(Catalog.EMPTY);
    private final StatisticsStore statistics = new StatisticsStore();
    private final Simulator simulator = new Simulator(1);
    private final SqlEngine engine;
    private final PgServer server;

    TestCoordinator() {
        engine = createEngine(false);
        server = startServer(null);
    }

    TestCoordinator(Credentials credentials) throws IOException {
        engine = createEngine(true);
        server = startServer(new Authenticator(
                credentials, user -> getCatalog().findUser(user).map(UserEntry::verifier)));
    }

    private SqlEngine createEngine(boolean authenticated) {
        LogService log = new SimulatedLog(simulator).connect(new SimulatedProcess(simulator));
        return new SqlEngine(this, log, Namespace.DEFAULT, InstantSource.system(), authenticated);
    }

    private PgServer startServer(@Nullable Authenticator authenticator) {
        return PgServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), this, authenticator);
    }

    int getPort() {
        return server.getPort();
    }

    Connection connect(String parameters) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://localhost:%d/bullpen?user=analyst&%s".formatted(getPort(), parameters));
    }

    void followLeader(TestCoordinator leader) {
        catalog.set(Catalog.EMPTY.apply(List.of(leader.createIdentity())));
    }

    private LeaderEntry createIdentity() {
        return new LeaderEntry("other", "", "localhost:" + getPort(), incarnation.get());
    }

    @Override
    public String getLeaderToken() {
        return isLeader() ? createIdentity().formatToken() : engine.getLeaderToken();
    }

    @Override
    public SqlSession openSession(String user, Consumer<String> notices) {
        SqlSession session = engine.openSession(user, notices);
        return new SqlSession() {
            @Override
            public List<Command> parseCommands(String sql) {
                if (!sql.equals(SELECT_UNBOUNDED) && !sql.equals(SELECT_BLOCKED)) {
                    return session.parseCommands(sql);
                }
                List<Column> columns = List.of(new Column("n", SqlType.BIGINT, false));
                return List.of(() -> new Execution(columns, () -> new Result.Rows(openCursor(sql))));
            }

            @Override
            public Optional<List<Column>> findCursorColumns(String name) {
                return session.findCursorColumns(name);
            }

            @Override
            public void close() {
                session.close();
            }

            @Override
            public void applyStartupParameters(Map<String, String> parameters) {
                session.applyStartupParameters(parameters);
            }

            @Override
            public void checkAuthorization() {
                session.checkAuthorization();
            }

            @Override
            public Duration getStatementTimeout() {
                return session.getStatementTimeout();
            }

            @Override
            public List<InferredParameter> inferParameters(String sql) {
                return session.inferParameters(sql);
            }

            @Override
            public PreparedLookup prepareLookup(String sql) {
                return session.prepareLookup(sql);
            }

            @Override
            public void failTransactionBlock(SqlState state) {
                session.failTransactionBlock(state);
            }

            @Override
            public boolean hasFailedTransactionBlock() {
                return session.hasFailedTransactionBlock();
            }

            @Override
            public boolean hasLocalTimeZone() {
                return session.hasLocalTimeZone();
            }

            @Override
            public boolean isInTransactionBlock() {
                return session.isInTransactionBlock();
            }

            @Override
            public Map<String, String> getReportedSettings() {
                return session.getReportedSettings();
            }
        };
    }

    @Override
    public Optional<String> findForwardingAddress() {
        return engine.findForwardingAddress();
    }

    @Override
    public Catalog getCatalog() {
        return catalog.get();
    }

    @Override
    public StatisticsStore getStatistics() {
        return statistics;
    }

    @Override
    public CompletableFuture<List<Map<String, OperatorProfile>>> profileQuery(DataflowEntry dataflow, int queryId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isLeader() {
        return getCatalog().leader() == null;
    }

    @Override
    public ClusterStatus getStatus() {
        return new ClusterStatus(List.of());
    }

    @Override
    public CompletableFuture<Catalog> updateCatalog(Hold hold, Update update) {
        return update.computeChanges(getCatalog(), Long.MIN_VALUE)
                .thenApply(changes -> catalog.updateAndGet(current -> current.apply(changes)));
    }

    @Override
    public void deferNewDataflows(QueryGroup group, CompletableFuture<?> creation) {}

    @Override
    public CompletableFuture<Catalog> removeDataflow(int dataflowId, Predicate<Catalog> condition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        server.close();
    }

    private ResultCursor<List<Object>> openCursor(String sql) {
        cursorThread.set(Thread.currentThread());
        return new ResultCursor<>() {
            @Override
            public List<List<Object>> readBatch() throws InterruptedException {
                if (sql.equals(SELECT_BLOCKED)) {
                    blockedCursors.release();
                    new CountDownLatch(1).await();
                }
                return Stream.generate(() -> List.<Object>of(producedRowCount.incrementAndGet()))
                        .limit(100)
                        .toList();
            }

            @Override
            public void close() {
                closedCursors.release();
            }
        };
    }
}
