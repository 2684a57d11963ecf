package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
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
            generate --burst 1s:2s | AFTER:DURATION:RATE
            verify | there is no cluster
            """)
    void explainsInvalidUse(String words, String correction) {
        CommandResult.runOnCluster(directory, words).assertFailure(correction);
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
