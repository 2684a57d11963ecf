package io.bullpen.faults.process;

import io.bullpen.cli.common.Durations;
import io.bullpen.faults.audit.PromiseAudit;
import io.bullpen.faults.audit.RunHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code scripts/fault-test}. */
@Command(
        name = "scripts/fault-test",
        description = "Inject faults into a cluster of real processes under load, and audit what its clients saw.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class FaultTestCommand implements Callable<Integer> {
    @Mixin
    private FaultTestOptions options = new FaultTestOptions();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultTestCommand())
                .registerConverter(Duration.class, Durations::parseDuration)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        if (options.workerCount < 3) {
            throw new IllegalArgumentException("--workers is %d; use at least 3".formatted(options.workerCount));
        }
        Path historyDirectory = Files.createDirectory(options.directory).resolve("history");
        RecordedRun.printProgress("seed %d; the nodes' logs are in %s".formatted(options.seed, options.directory));
        PromiseAudit audit = new PromiseAudit(runCluster(historyDirectory));
        System.out.println(audit.formatStalls());
        System.out.println(audit.formatCoverage());
        Files.write(options.directory.resolve("timeline.txt"), audit.listEvents());
        List<PromiseAudit.Finding> findings = audit.checkPromises(options.ignoreLatency);
        findings.forEach(finding -> System.out.println(finding.formatText()));
        long failedCount = findings.stream()
                .filter(finding -> !finding.violations().isEmpty())
                .count();
        System.out.println((findings.size() - failedCount) + " passed, " + failedCount + " failed");
        if (failedCount > 0) {
            return 1;
        }
        SystemCommand.runCommand("rm -r", historyDirectory);
        return 0;
    }

    private RunHistory runCluster(Path historyDirectory) throws IOException, InterruptedException, SQLException {
        Sandbox sandbox = new Sandbox(options.isolated);
        try (TestCluster cluster = new TestCluster(options, sandbox)) {
            RecordedRun run = new RecordedRun(options, cluster, sandbox);
            cluster.start();
            return run.recordHistory(historyDirectory);
        }
    }
}
