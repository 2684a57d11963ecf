package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineTest {
    @TempDir
    Path directory;

    @Test
    void printsHelpForEveryCommand() {
        assertThat(BullpenCommand.createCommandLine().getSubcommands().keySet())
                .contains("cluster", "coordinator", "worker", "broker", "sql", "generate", "reference", "verify")
                .allSatisfy(name -> assertThat(
                                CommandResult.runCommand(name, "--help").assertSuccess())
                        .startsWith("Usage: bullpen " + name));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster status | run 'bullpen cluster start'
            cluster start --workers -1 | --workers is -1
            cluster start --worker-heap lots | 512m
            sql -f missing.sql | missing.sql does not exist
            generate --duration soon | such as 500ms
            generate --workload ../../workloads --burst 1s:2s | AFTER:DURATION:RATE
            verify | there is no cluster
            sql -c COMMIT --url postgresql://127.0.0.1:21999/bullpen?ssl_mode=verify-full | parameter "ssl_mode"
            """)
    void explainsInvalidUse(String words, String correction) {
        CommandResult.runOnCluster(directory, words).assertFailure(correction);
    }

    @Test
    void refusesScriptThatIsNotUtf8() throws IOException {
        Path script = Files.writeString(
                directory.resolve("sectors.sql"), "SELECT 'Énergie'", Charset.forName("windows-1252"));
        CommandResult.runOnCluster(directory, "sql -f", script.toString()).assertFailure("sectors.sql is not UTF-8");
        CommandResult.runOnCluster(directory, "sql -c", "SELECT '\uFFFDnergie'").assertFailure("is not UTF-8");
    }

    @Test
    void preservesArgumentsInAsciiLocale() throws IOException {
        String script = """
    source "$BULLPEN_HOME/scripts/toolchain.sh"
    run_bullpen "$1" src/main/resources/jvm $'\\xc3\\x89nergie'
    """;
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes()
                .putValue(
                        "Class-Path",
                        Arrays.stream(System.getProperty("java.class.path").split(":"))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(directory.resolve("classpath.jar")), manifest).close();
        ProcessBuilder launcher =
                new ProcessBuilder("bash", "-c", script, "bash", directory.toString()).redirectErrorStream(true);
        launcher.environment()
                .putAll(Map.of("LC_ALL", "C", "BULLPEN_HOME", "../..", "JAVA_HOME", System.getProperty("java.home")));
        assertThat(launcher.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains("'Énergie'")
                .doesNotContain("WARNING");
    }

    @Test
    void refusesMisspelledKafkaProperty() throws IOException {
        Path file = Files.writeString(directory.resolve("kafka.properties"), "security.protocl=SSL");
        CommandResult.runOnCluster(directory, "verify --kafka 127.0.0.1:21999 --kafka-config", file.toString())
                .assertFailure("'security.protocl' would have no effect");
    }

    @Test
    void namesBrokerThatDoesNotAnswer() throws IOException {
        try (ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + silentServer.getLocalPort();

            CommandResult.runOnCluster(directory, "verify --kafka-timeout 1s --kafka", address)
                    .assertFailure("cannot use Kafka at " + address);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "bullpen.slowTests", matches = "true", disabledReason = "waits for 25 s")
    void waitsForKafkaLongerThanTheClientRetries() throws IOException {
        try (Socket refusingSocket = new Socket()) {
            refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

            CommandResult.runOnCluster(
                            directory,
                            "verify --kafka-timeout 25s --kafka",
                            "127.0.0.1:" + refusingSocket.getLocalPort())
                    .assertFailure("no answer within 25 s");
        }
    }
}
