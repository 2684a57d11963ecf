package io.bullpen.cli;

import io.bullpen.cli.local.LocalStatus;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the console in Chromium over HTTPS, as a user with few rights, and through a change of the leader. */
class ConsoleFailoverTest {
    private static final int PORTS_PER_COORDINATOR = 3;

    @Test
    @Timeout(240)
    void keepsRightsAndSubscriptions(@TempDir Path directory) throws Exception {
        Path credentials = directory.resolve("credentials");
        CommandResult.runCommand("credentials", credentials.toString()).assertSuccess();
        ProcessCluster cluster = new ProcessCluster(directory.resolve("cluster"));
        int basePort = ProcessCluster.findBasePort();
        ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
        try {
            cluster.runCommand(
                    "cluster start --workers 1 --coordinators 2 --threads 1 --worker-heap 512m --no-sync --base-port %d --credentials %s"
                            .formatted(basePort, credentials));
            try (var producer = cluster.openSecuredProducer("feed")) {
                AtomicInteger counter = new AtomicInteger();
                var _ = scheduler.scheduleAtFixedRate(
                        () -> {
                            var _ = producer.send(new ProducerRecord<>(
                                    "feed",
                                    "{\"n\":%d,\"ts\":%d}"
                                            .formatted(counter.incrementAndGet(), System.currentTimeMillis())));
                        },
                        0,
                        500,
                        TimeUnit.MILLISECONDS);
                cluster.runCommand("sql -c", """
                        CREATE TABLE feed (n INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 'feed', 'format' = 'json');
                        CREATE QUERY granted AS SELECT n FROM feed; CREATE QUERY withheld AS SELECT ts FROM feed;
                        CREATE USER analyst PASSWORD 'secret'; CREATE ROLE desk; GRANT SELECT ON granted TO desk; GRANT desk TO analyst""");
                runBrowserTests(cluster, basePort);
            }
        } finally {
            scheduler.shutdownNow();
            cluster.killNodes();
        }
    }

    private static void runBrowserTests(ProcessCluster cluster, int basePort) throws Exception {
        LocalStatus status = cluster.readStatus();
        int leaderPort = URI.create(status.http()).getPort();
        int standbyPort = leaderPort
                + (leaderPort < basePort + PORTS_PER_COORDINATOR ? PORTS_PER_COORDINATOR : -PORTS_PER_COORDINATOR);
        long leaderPid = status.nodes().stream()
                .filter(node -> node.leader())
                .findFirst()
                .orElseThrow()
                .pid();
        var leaderExit = ProcessHandle.of(leaderPid).orElseThrow().onExit();
        var browser = cluster.startClient(List.of(
                "env",
                "CONSOLE_URL=" + status.http(),
                "STANDBY_URL=" + status.http().replace(":" + leaderPort, ":" + standbyPort),
                "CONSOLE_LOGIN=analyst:secret",
                "COORDINATOR_PID=" + leaderPid,
                "node",
                "--test",
                "../console/src/test/browser/secured.js"));
        CompletableFuture.anyOf(leaderExit, browser.process().onExit()).get();
        cluster.runCommand("cluster start");
        browser.awaitResult().assertSuccess();
    }
}
