package io.bullpen.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.console.HealthReport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts, inspects and stops the cluster of one data directory. All of its state is in that directory. */
public final class LocalCluster {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String RELATIVE_PATH_PREFIX = "./";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    /** How long started nodes run. */
    public enum Lifetime {
        UNTIL_STOPPED,
        /** At most as long as this process, however it ends. */
        THIS_PROCESS
    }

    private final Path directory;
    private final Path topologyFile;
    private final Path brokerLoginFile;

    public LocalCluster(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
        topologyFile = this.directory.resolve("cluster.json");
        brokerLoginFile = this.directory.resolve("broker-login.properties");
    }

    /** Returns the topology of the latest start, if there was one. */
    public Optional<ClusterTopology> findTopology() throws IOException {
        if (!hasTopology()) {
            return Optional.empty();
        }
        ObjectNode stored = JSON.readValue(topologyFile.toFile(), ObjectNode.class);
        replacePathPrefix(stored, RELATIVE_PATH_PREFIX, directory.toUri().toString());
        return Optional.of(JSON.treeToValue(stored, ClusterTopology.class));
    }

    /** Stops the nodes that {@code topology} no longer has, starts those that are not running, and waits for them. */
    public LocalStatus startNodes(ClusterTopology topology, Lifetime lifetime)
            throws IOException, InterruptedException {
        Files.createDirectories(directory);
        try (FileChannel lockFile = openLockFile();
                var _ = lockFile.lock()) {
            Optional<ClusterTopology> stored = findTopology();
            ClusterTopology previous = stored.orElse(topology);
            validateChange(previous, topology);
            if (topology.hasSecuredBrokers()) {
                // If the credentials are invalid, the directory is left as after any other failed start.
                restoreTopology(stored, topology);
                PropertiesFile.writePrivateProperties(
                        brokerLoginFile, topology.access().listBrokerLoginProperties());
                PropertiesFile.writePrivateFile(
                        directory.resolve("broker-ca.crt"), topology.access().issueBrokerAuthorityCertificate());
            }
            List<NodeProcess> removed = new ArrayList<>(listProcesses(previous, Role.values()));
            removed.removeAll(listProcesses(topology, Role.values()));
            NodeProcess.stopAll(removed, STOP_TIMEOUT);
            writeTopology(topology);
            new ClusterStartup(
                            topology.withAccess(resolveAccess(topology)),
                            lifetime,
                            () -> restoreTopology(stored, topology))
                    .startNodes(List.of(
                            listProcesses(topology, Role.BROKER),
                            listProcesses(topology, Role.COORDINATOR, Role.WORKER)));
        }
        return readStatus();
    }

    public LocalStatus readStatus() throws IOException {
        ClusterTopology topology = readTopology();
        List<LocalNode> coordinators = listProcesses(topology, Role.COORDINATOR).stream()
                .filter(NodeProcess::isRunning)
                .map(NodeProcess::node)
                .toList();
        List<LocalNode> leaders = coordinators.stream()
                .filter(node -> isLeader(topology.access(), node))
                .toList();
        List<LocalStatus.Node> nodes = new ArrayList<>();
        for (NodeProcess process : listProcesses(topology, Role.values())) {
            LocalNode node = process.node();
            Long pid = process.findProcess().map(ProcessHandle::pid).orElse(null);
            nodes.add(new LocalStatus.Node(node.getId(), node.role(), pid, pid != null, leaders.contains(node)));
        }
        LocalNode contact = Stream.of(leaders, coordinators, topology.listNodes(Role.COORDINATOR))
                .flatMap(List::stream)
                .findFirst()
                .orElseThrow();
        ClusterAccess access = topology.access();
        return new LocalStatus(
                topology.resolveKafka(),
                access.formatSqlUrl(contact),
                access.formatHttpUrl(contact),
                List.copyOf(nodes));
    }

    /** Returns the URL of a running coordinator. The port of a stopped one may belong to another cluster. */
    public String requireSqlUrl() throws IOException {
        ClusterTopology topology = readTopology();
        ClusterAccess access = topology.access();
        List<LocalNode> coordinators = requireServingNodes(topology, Role.COORDINATOR);
        return access.formatSqlUrl(coordinators.stream()
                .filter(node -> coordinators.size() == 1 || isLeader(access, node))
                .findFirst()
                .orElse(coordinators.getFirst()));
    }

    /** Returns the addresses of the external Kafka cluster, or those of the bundled brokers that are running. */
    public String requireKafka() throws IOException {
        ClusterTopology topology = readTopology();
        return topology.externalKafka() != null
                ? topology.externalKafka()
                : ClusterTopology.formatAddresses(requireServingNodes(topology, Role.BROKER));
    }

    /** Returns the access of the latest start, with the login for bundled brokers that require one. */
    public ClusterAccess readAccess() throws IOException {
        return resolveAccess(readTopology());
    }

    /** Returns the Kafka client properties with which the bundled brokers admit a client, if they require a login. */
    public Map<String, String> readBrokerLogin() throws IOException {
        ClusterTopology topology = readTopology();
        return topology.hasSecuredBrokers() ? topology.access().deriveBrokerLogin() : Map.of();
    }

    /** Returns true if a cluster has been started in this directory. */
    public boolean hasTopology() {
        return Files.exists(topologyFile);
    }

    private ClusterAccess resolveAccess(ClusterTopology topology) {
        return topology.access().withOverrides(null, topology.hasSecuredBrokers() ? brokerLoginFile : null, null);
    }

    /** Stops all nodes. Only brokers hold data, so only they are given time to shut down. */
    public void stopNodes() throws IOException, InterruptedException {
        var _ = readTopology();
        try (FileChannel lockFile = openLockFile();
                var _ = lockFile.lock()) {
            ClusterTopology topology = readTopology();
            NodeProcess.killAll(listProcesses(topology, Role.COORDINATOR, Role.WORKER));
            NodeProcess.stopAll(listProcesses(topology, Role.BROKER), STOP_TIMEOUT);
        }
    }

    /** Kills all nodes at once, for a cluster whose data will be deleted. A shutdown hook may call it. */
    public void killNodes() throws IOException, InterruptedException {
        NodeProcess.killAll(findTopology()
                .map(topology -> listProcesses(topology, Role.values()))
                .orElse(List.of()));
    }

    private static boolean isLeader(ClusterAccess access, LocalNode coordinator) {
        return access.tryFetchHealth(coordinator).filter(HealthReport::leader).isPresent();
    }

    private List<LocalNode> requireServingNodes(ClusterTopology topology, Role role) {
        List<LocalNode> nodes = listProcesses(topology, role).stream()
                .filter(NodeProcess::isServing)
                .map(NodeProcess::node)
                .toList();
        if (nodes.isEmpty()) {
            throw new CommandException("no %s of the cluster in %s is running; run 'bullpen cluster start'"
                    .formatted(role.getCommandName(), directory));
        }
        return nodes;
    }

    private boolean hasBrokerData(ClusterTopology topology) {
        return listProcesses(topology, Role.BROKER).stream()
                .anyMatch(broker -> Files.exists(broker.directory().resolve("data")));
    }

    /** Discards the options of a {@code failed} start, except for the size of a Kafka quorum that it has created. */
    private void restoreTopology(Optional<ClusterTopology> previous, ClusterTopology failed) throws IOException {
        ClusterTopology restored = previous.orElseGet(ClusterTopology::createDefault);
        boolean usesQuorum = restored.externalKafka() == null && hasBrokerData(failed);
        writeTopology(usesQuorum ? restored.withBrokerCount(failed.brokerCount()) : restored);
    }

    private void validateChange(ClusterTopology previous, ClusterTopology next) {
        boolean running = listProcesses(previous, Role.values()).stream().anyMatch(NodeProcess::isRunning);
        if (hasBrokerData(previous) && previous.brokerCount() != next.brokerCount()) {
            throw new CommandException(
                    "the Kafka quorum in %s was created with --brokers %d and cannot change; use another --data-dir"
                            .formatted(directory, previous.brokerCount()));
        }
        if (running
                && (previous.basePort() != next.basePort()
                        || !previous.access().equals(next.access())
                        || !previous.resolveKafka().equals(next.resolveKafka()))) {
            throw new CommandException(
                    "--base-port, --kafka, --kafka-config, --prefix, --table-access and --credentials cannot change while nodes run;"
                            + " run 'bullpen cluster stop' first");
        }
    }

    /** Returns the topology of the latest start, and fails if there was none. */
    public ClusterTopology readTopology() throws IOException {
        return findTopology()
                .orElseThrow(() -> new CommandException(
                        "there is no cluster in %s; run 'bullpen cluster start', or pass the --data-dir of a cluster"
                                .formatted(directory)));
    }

    void writeTopology(ClusterTopology topology) throws IOException {
        ObjectNode stored = JSON.valueToTree(topology);
        replacePathPrefix(stored, directory.toUri().toString(), RELATIVE_PATH_PREFIX);
        Path temporaryFile = directory.resolve("cluster.json.new");
        Files.write(
                temporaryFile,
                JSON.writeValueAsBytes(stored),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporaryFile, topologyFile, StandardCopyOption.ATOMIC_MOVE);
    }

    /** A path inside the data directory is stored as a relative URI, so that a copy of the directory uses its own files. */
    private static void replacePathPrefix(ObjectNode topology, String oldPrefix, String newPrefix) {
        for (String field : List.of("kafkaConfig", "credentialsDirectory")) {
            String uri = topology.path("access").path(field).asText();
            if (uri.startsWith(oldPrefix)) {
                topology.withObjectProperty("access").put(field, newPrefix + uri.substring(oldPrefix.length()));
            }
        }
    }

    private FileChannel openLockFile() throws IOException {
        return FileChannel.open(directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private List<NodeProcess> listProcesses(ClusterTopology topology, Role... roles) {
        return topology.listNodes(roles).stream()
                .map(node -> new NodeProcess(node, directory.resolve(node.getId())))
                .toList();
    }
}
