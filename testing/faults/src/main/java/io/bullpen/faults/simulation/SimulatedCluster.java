package io.bullpen.faults.simulation;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.worker.Worker;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scheduler;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.supervision.LifecycleSupervisor;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.simulation.SimulatedBlobStore;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedNetwork;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Coordinators and workers on one simulator. A node's name is also its address. */
public final class SimulatedCluster {
    public static final SessionUser USER = SessionUser.ofTrusted("simulation");
    private final Simulator simulator;
    private final SimulatedLog log;
    private final SimulatedNetwork network;
    private final TaskSettings settings;
    private final GroupChooser groups;
    private final SortedMap<String, SimulatedProcess> processes = new TreeMap<>();
    private final SortedMap<String, CoordinatorNode> coordinators = new TreeMap<>();
    private final SortedMap<String, Worker> workers = new TreeMap<>();

    private final Map<String, String> zonesByNode = new TreeMap<>();
    private @Nullable SimulatedBlobStore blobs;

    private record CoordinatorNode(
            Coordinator coordinator, CatalogEditor editor, List<CompletableFuture<?>> pendingStatements) {}

    public SimulatedCluster(Simulator simulator, TaskSettings settings) {
        this(simulator, settings, GroupChooser.DEFAULT);
    }

    SimulatedCluster(Simulator simulator, TaskSettings settings, GroupChooser groups) {
        this.simulator = simulator;
        this.settings = settings;
        this.groups = groups;
        log = new SimulatedLog(simulator);
        network = new SimulatedNetwork(simulator);
    }

    public SimulatedLog getLog() {
        return log;
    }

    /** Sets the {@code --state-url} of the nodes that start later. */
    public void setBlobStore(@Nullable SimulatedBlobStore store) {
        blobs = store;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public List<String> listNodes() {
        return List.copyOf(processes.keySet());
    }

    public SimulatedProcess getProcess(String name) {
        return Objects.requireNonNull(processes.get(name), name);
    }

    public void startCoordinator(String name) {
        NodeEnvironment environment = replaceProcess(name);
        Coordinator coordinator = new Coordinator(
                name,
                name,
                environment,
                new LifecycleSupervisor(environment),
                getProcess(name).createThread());
        Scheduler clockThread = getProcess(name).createThread();
        InstantSource clock = () -> Instant.ofEpochMilli(clockThread.getEpochMillis());
        CatalogEditor editor = new CatalogEditor(
                coordinator,
                environment.log(),
                Namespace.DEFAULT,
                clock,
                getProcess(name).createThread(),
                groups);
        coordinators.put(name, new CoordinatorNode(coordinator, editor, new ArrayList<>()));
        coordinator.start();
    }

    /** Sets the {@code --zone} of the processes of worker {@code name} that start later. */
    public void setZone(String name, String zone) {
        zonesByNode.put(name, zone);
    }

    public String getZone(String name) {
        return zonesByNode.getOrDefault(name, "");
    }

    public void startWorker(String name, int threadCount) {
        startWorker(name, name, threadCount);
    }

    public void startWorker(String name, String workerId, int threadCount) {
        NodeEnvironment environment = replaceProcess(name);
        Worker worker = new Worker(
                workerId,
                getZone(name),
                environment,
                threadCount,
                _ -> getProcess(name).createThread(),
                getProcess(name).getCpu(),
                settings,
                /* warmUpLimitMillis= */ 0);
        workers.put(name, worker);
        worker.start();
    }

    /** Makes {@code worker} stop a query in the middle of whatever it computes, as it does with one that delays the others. */
    public void isolateQuery(String worker, int queryId) {
        Objects.requireNonNull(workers.get(worker)).isolateQuery(queryId, "the simulation chose it");
    }

    /** Starts a node again if it is not running. A worker may return with another number of threads. */
    public void restartNode(String name) {
        if (getProcess(name).isAlive()) {
            return;
        }
        if (coordinators.containsKey(name)) {
            startCoordinator(name);
        } else {
            startWorker(name, simulator.getRandom().nextInt(1, 3));
        }
    }

    /** Stops a node as SIGTERM does. */
    public void stopNode(String name) {
        SimulatedProcess process = getProcess(name);
        Worker worker = workers.get(name);
        var _ = (worker == null ? CompletableFuture.allOf() : worker.drainTasks()).thenRun(process::kill);
    }

    /** Returns a running coordinator that considers itself the leader. */
    public Optional<Coordinator> findLeader() {
        return findLeaderNode().map(CoordinatorNode::coordinator);
    }

    Optional<SimulatedProcess> findLeaderProcess() {
        return findLeaderName().map(this::getProcess);
    }

    /** Returns true if the leader has yet to answer a statement. */
    boolean hasPendingStatements() {
        return findLeaderNode()
                .filter(node -> !node.pendingStatements().isEmpty())
                .isPresent();
    }

    /** Runs {@code action} on the leader, or fails if there is none. */
    public <T> CompletableFuture<T> editCatalog(Function<CatalogEditor, CompletableFuture<? extends T>> action) {
        return findLeaderNode()
                .map(node -> {
                    CompletableFuture<T> statement = action.apply(node.editor()).thenApply(result -> result);
                    node.pendingStatements().add(statement);
                    return statement.whenComplete(
                            (_, _) -> node.pendingStatements().removeIf(CompletableFuture::isDone));
                })
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new QueryException(SqlState.CANNOT_CONNECT_NOW, "there is no leader")));
    }

    public CompletableFuture<?> executeStatement(String sql) {
        Statement statement = StatementParser.parseStatement(SqlText.of(sql));
        return editCatalog(editor -> switch (statement) {
            case Statement.CreateTable table -> editor.createTable(table, USER, _ -> {});
            case Statement.CreateQuery query -> editor.createQueries(List.of(query), USER, _ -> {});
            case Statement.CreateDefinition definition -> editor.createDefinition(definition, USER, _ -> {});
            case Statement.ResumeQuery resume -> editor.resumeQuery(resume, USER, _ -> {});
            case Statement.Drop drop
            when drop.kind() == Statement.ObjectKind.TABLE -> editor.dropTable(drop, USER, _ -> {});
            case Statement.Drop drop
            when drop.purge() ->
                editor.dropQuery(drop, USER, _ -> {})
                        .thenCompose(_ -> editor.purgeTopics(drop, USER, /* isOwner= */ false));
            case Statement.Drop drop -> editor.dropQuery(drop, USER, _ -> {});
            case Statement.AddColumn add -> editor.addColumn(add, USER, _ -> {});
            case Statement.SetTableOptions set -> editor.setTableOptions(set, USER);
            case Statement.AdvanceWatermark advance -> editor.advanceWatermark(advance, USER, _ -> {});
            case Statement.ResumeAfterGap resume -> editor.resumeAfterGap(resume, USER, _ -> {});
            default -> throw new IllegalArgumentException("the simulation cannot execute " + sql);
        });
    }

    /** Executes one or more of the first {@code statements}, and returns their count. */
    CompletableFuture<Integer> createQueries(List<Statement.CreateQuery> statements) {
        return editCatalog(editor -> editor.createQueries(statements, USER, _ -> {}));
    }

    private Optional<CoordinatorNode> findLeaderNode() {
        return findLeaderName().map(name -> coordinators.get(name));
    }

    private Optional<String> findLeaderName() {
        return coordinators.entrySet().stream()
                .filter(entry -> getProcess(entry.getKey()).isAlive()
                        && entry.getValue().coordinator().isLeader())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private NodeEnvironment replaceProcess(String name) {
        SimulatedProcess process = new SimulatedProcess(simulator);
        processes.put(name, process);
        return new NodeEnvironment(
                process.createThread(),
                network.createTransport(process, name),
                log.connect(process),
                blobs == null ? null : blobs.connect(process),
                Namespace.DEFAULT,
                failure -> {
                    throw new AssertionError("node " + name + " failed", failure);
                });
    }
}
