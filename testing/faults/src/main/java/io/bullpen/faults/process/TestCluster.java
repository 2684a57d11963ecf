package io.bullpen.faults.process;

import io.bullpen.cli.BullpenCommand;
import io.bullpen.cli.local.Role;
import io.bullpen.console.HealthReport;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three brokers, two coordinators, and workers. Closing it kills them and deletes their data, but not their logs. */
final class TestCluster implements Closeable {
    private static final int BROKER_COUNT = 3;
    private static final int COORDINATOR_COUNT = 2;

    private final FaultTestOptions options;
    private final Sandbox sandbox;
    private final Path credentialsDirectory;
    private final Credentials credentials;
    private final List<TestNode> brokers = new ArrayList<>();
    private final List<CoordinatorNode> coordinators = new ArrayList<>();
    private final List<TestNode> workers = new ArrayList<>();
    private final StringJoiner bootstrapServers = new StringJoiner(",");
    private int nextWorkerNumber = 1;

    private record CoordinatorNode(TestNode node, String sqlAddress, String httpUrl, Credentials credentials) {
        boolean isLeader() {
            return HealthReport.tryFetch(httpUrl, credentials)
                    .filter(HealthReport::leader)
                    .isPresent();
        }
    }

    TestCluster(FaultTestOptions options, Sandbox sandbox) throws IOException, InterruptedException {
        this.options = options;
        this.sandbox = sandbox;
        credentialsDirectory = Files.createTempDirectory(Files.createDirectories(options.directory), "credentials-");
        credentials = CredentialsGenerator.createDirectory(credentialsDirectory, List.of());
        addBrokers();
        for (int number = 1; number <= COORDINATOR_COUNT; number++) {
            addCoordinator("coordinator-" + number);
        }
        while (workers.size() < options.workerCount) {
            addWorker();
        }
    }

    void start() throws IOException, InterruptedException {
        if (sandbox.isIsolated()) {
            sandbox.mountDisk(getBrokerWithOwnDisk().getDiskDirectory());
        }
        for (TestNode node : listNodes()) {
            node.start();
        }
        awaitReady();
    }

    void awaitReady() throws IOException, InterruptedException {
        for (TestNode node : listNodes()) {
            node.awaitReady();
        }
    }

    String getBootstrapServers() {
        return bootstrapServers.toString();
    }

    List<String> listSqlUrls() {
        return coordinators.stream()
                .map(coordinator -> "postgresql://bullpen@%s/bullpen?%s"
                        .formatted(coordinator.sqlAddress(), credentials.formatUrlParameters()))
                .toList();
    }

    List<TestNode> listBrokers() {
        return List.copyOf(brokers);
    }

    TestNode getBrokerWithOwnDisk() {
        return brokers.getLast();
    }

    List<TestNode> listCoordinators() {
        return coordinators.stream().map(CoordinatorNode::node).toList();
    }

    List<TestNode> listWorkers() {
        return List.copyOf(workers);
    }

    List<TestNode> listNodes() {
        return Stream.of(brokers, listCoordinators(), workers)
                .flatMap(List::stream)
                .toList();
    }

    boolean hasLeader() {
        return coordinators.stream().anyMatch(CoordinatorNode::isLeader);
    }

    /** Returns the leading coordinator, or during an election the first one. */
    TestNode findLeader() {
        return coordinators.stream()
                .filter(CoordinatorNode::isLeader)
                .findFirst()
                .orElse(coordinators.getFirst())
                .node();
    }

    /** Returns a new worker that has not been started. */
    TestNode addWorker() throws IOException, InterruptedException {
        workers.add(createEngineNode(
                "worker-" + nextWorkerNumber++,
                sandbox.createHost(),
                options.workerHeap,
                Role.WORKER,
                List.of("--threads=" + options.threadCount)));
        return workers.getLast();
    }

    void removeWorker(TestNode worker) throws IOException, InterruptedException {
        worker.terminate();
        workers.remove(worker);
    }

    @Override
    public void close() throws IOException {
        try {
            for (TestNode node : listNodes()) {
                node.killAndEraseDisk();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void addBrokers() throws IOException, InterruptedException {
        List<Sandbox.Host> hosts = new ArrayList<>();
        int[] controllerPorts =
                IntStream.generate(this::allocatePort).limit(BROKER_COUNT).toArray();
        StringJoiner quorum = new StringJoiner(",");
        for (int index = 0; index < BROKER_COUNT; index++) {
            hosts.add(sandbox.createHost());
            quorum.add("%d@%s:%d".formatted(index + 1, hosts.getLast().address(), controllerPorts[index]));
        }
        List<String> program = options.kafkaLibraries == null
                ? List.of(BullpenCommand.class.getName(), "broker", "--insecure", "--sync=false")
                : List.of(StockBroker.class.getName(), "--libraries=" + options.kafkaLibraries);
        for (int index = 0; index < BROKER_COUNT; index++) {
            int port = allocatePort();
            bootstrapServers.add(hosts.get(index).address() + ":" + port);
            brokers.add(new TestNode(
                    "broker-" + (index + 1),
                    hosts.get(index),
                    options.directory,
                    listJavaOptions(Role.BROKER, "1g", "warn"),
                    Stream.concat(
                                    program.stream(),
                                    Stream.of(
                                            "--id=" + (index + 1),
                                            "--port=" + port,
                                            "--controller-port=" + controllerPorts[index],
                                            "--quorum=" + quorum))
                            .toList()));
        }
    }

    private void addCoordinator(String id) throws IOException, InterruptedException {
        Sandbox.Host host = sandbox.createHost();
        int sqlPort = allocatePort();
        int httpPort = allocatePort();
        TestNode node = createEngineNode(
                id, host, "512m", Role.COORDINATOR, List.of("--sql-port=" + sqlPort, "--http-port=" + httpPort));
        coordinators.add(new CoordinatorNode(
                node, host.address() + ":" + sqlPort, "https://" + host.address() + ":" + httpPort, credentials));
    }

    private TestNode createEngineNode(
            String id, Sandbox.Host host, String heapSize, Role role, List<String> roleArguments) {
        List<String> arguments = new ArrayList<>(List.of(BullpenCommand.class.getName(), role.getCommandName()));
        arguments.addAll(roleArguments);
        arguments.add("--credentials=" + credentialsDirectory);
        arguments.addAll(
                List.of("--id=" + id, "--port=" + allocatePort(), "--kafka=" + bootstrapServers, "--kafka-timeout=5m"));
        return new TestNode(id, host, options.directory, listJavaOptions(role, heapSize, "error"), arguments);
    }

    private List<String> listJavaOptions(Role role, String heapSize, String logLevel) {
        return Stream.of(
                        role.listJavaOptions(),
                        // A worker would survive a failed large allocation, and so hide it from the test.
                        List.of("-XX:+ExitOnOutOfMemoryError"),
                        List.of("-Xms64m", "-Xmx" + heapSize, "-Dorg.slf4j.simpleLogger.defaultLogLevel=" + logLevel),
                        options.javaOptions)
                .flatMap(List::stream)
                .toList();
    }

    private int allocatePort() {
        return sandbox.allocatePort(options.basePort);
    }
}
