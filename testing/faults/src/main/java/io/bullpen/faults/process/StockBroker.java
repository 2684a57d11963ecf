package io.bullpen.faults.process;

import io.bullpen.broker.BrokerProperties;
import io.bullpen.broker.BrokerSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs an unmodified Kafka release as a {@link TestNode}, with the settings of the bundled broker. */
final class StockBroker {
    private static final String CLUSTER_ID = "c3RvY2sta2Fma2EtdGVzdA";

    @Option(names = "--libraries")
    private Path libraryDirectory = Path.of("");

    @Option(names = "--id")
    private int id;

    @Option(names = "--host")
    private String host = "";

    @Option(names = "--port")
    private int port;

    @Option(names = "--controller-port")
    private int controllerPort;

    @Option(names = "--quorum", split = ",")
    private List<String> quorum = new ArrayList<>();

    @Option(names = "--data-dir")
    private Path dataDirectory = Path.of("");

    @Option(names = "--ready-file")
    private Path readyFile = Path.of("");

    @Option(names = "--exit-with-parent")
    private boolean exitsWithParent;

    void main(String[] arguments) throws IOException, InterruptedException, ReflectiveOperationException {
        new CommandLine(this).parseArgs(arguments);
        if (exitsWithParent) {
            var _ = ProcessHandle.current()
                    .parent()
                    .orElseThrow()
                    .onExit()
                    .thenRun(() -> Runtime.getRuntime().halt(1));
        }
        String propertiesFile = writeProperties().toString();
        // The storage tool exits its process.
        SystemCommand.runCommand(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path",
                libraryDirectory + "/*",
                "kafka.tools.StorageTool",
                "format",
                "--ignore-formatted",
                "--cluster-id",
                CLUSTER_ID,
                "--config",
                propertiesFile));
        Thread.startVirtualThread(this::reportReadiness);
        ClassLoader loader = new URLClassLoader(listJars(), ClassLoader.getPlatformClassLoader());
        Thread.currentThread().setContextClassLoader(loader);
        loader.loadClass("kafka.Kafka").getMethod("main", String[].class).invoke(null, (Object)
                new String[] {propertiesFile});
    }

    private Path writeProperties() throws IOException {
        Properties properties = new Properties();
        properties.putAll(BrokerProperties.buildProperties(new BrokerSettings(
                id, dataDirectory, host, port, controllerPort, quorum, /* sync= */ false, Map.of())));
        Path file = Files.createDirectories(dataDirectory).resolveSibling("server.properties");
        try (OutputStream output = Files.newOutputStream(file)) {
            properties.store(output, null);
        }
        return file;
    }

    private URL[] listJars() throws IOException {
        List<URL> jars = new ArrayList<>();
        try (var files = Files.newDirectoryStream(libraryDirectory, "*.jar")) {
            for (Path file : files) {
                jars.add(file.toUri().toURL());
            }
        }
        return jars.toArray(URL[]::new);
    }

    /** A broker opens its port when it has caught up with the metadata. */
    private void reportReadiness() {
        while (!Files.exists(readyFile)) {
            try (var _ = new Socket(host, port)) {
                Files.createFile(readyFile);
            } catch (IOException _) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            }
        }
    }
}
