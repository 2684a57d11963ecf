package io.bullpen.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.broker.LoopbackPorts;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Real broker, coordinator and worker processes in {@code directory}, and the client programs that tests run against them. */
record ProcessCluster(Path directory) {
    private static final int PORT_COUNT = 40;
    private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(5);

    void startNodes(int workerCount) {
        startNodes(workerCount, 512);
    }

    /** The pages of state get a third of {@code heapMebibytes} in addition. */
    void startNodes(int workerCount, int heapMebibytes) {
        runCommand("cluster start --workers %d --threads 1 --worker-heap %dm --no-sync --base-port %d"
                .formatted(workerCount, Math.ceilDiv(heapMebibytes * 4, 3), findBasePort()));
    }

    void killNodes() throws IOException, InterruptedException {
        new LocalCluster(directory).killNodes();
    }

    String runCommand(String words, String... arguments) {
        return CommandResult.runOnCluster(directory, words, arguments).assertSuccess();
    }

    /** Creates {@code topic} with one partition on a cluster with credentials, and returns a producer. */
    KafkaProducer<String, String> openSecuredProducer(String topic) throws IOException {
        Properties properties = new Properties();
        try (var reader = Files.newBufferedReader(directory.resolve("broker-login.properties"))) {
            properties.load(reader);
        }
        properties.put("bootstrap.servers", readStatus().kafka());
        try (Admin admin = Admin.create(properties)) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    LocalStatus readStatus() throws IOException {
        return new ObjectMapper().readValue(runCommand("cluster status --json"), LocalStatus.class);
    }

    ClientProcess startPsql(String... commands) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "psql",
                "-XAt",
                "--set=ON_ERROR_STOP=1",
                "--dbname=" + readStatus().sql()));
        Arrays.stream(commands).forEach(command -> arguments.add("--command=" + command));
        return startClient(arguments);
    }

    ClientProcess startClient(List<String> arguments) throws IOException {
        Path output = Files.createTempFile(directory, "client", ".out");
        Path errors = Files.createTempFile(directory, "client", ".err");
        return new ClientProcess(
                new ProcessBuilder(arguments)
                        .redirectOutput(output.toFile())
                        .redirectError(errors.toFile())
                        .start(),
                output,
                errors);
    }

    static int findBasePort() {
        return LoopbackPorts.findPrivateRange(PORT_COUNT);
    }

    static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    /** A client program whose standard output and error go to files. */
    record ClientProcess(Process process, Path output, Path errors) {
        CommandResult awaitResult() throws IOException, InterruptedException {
            return awaitResult(CLIENT_TIMEOUT);
        }

        CommandResult awaitResult(Duration timeout) throws IOException, InterruptedException {
            if (!process.waitFor(timeout)) {
                process.destroyForcibly();
            }
            return new CommandResult(process.waitFor(), Files.readString(output), Files.readString(errors));
        }
    }
}
