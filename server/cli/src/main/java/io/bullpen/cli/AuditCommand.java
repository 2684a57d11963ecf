package io.bullpen.cli;

import io.bullpen.catalog.Namespace;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.cli.option.TableAccessOption;
import io.bullpen.environment.log.LogService;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditReport;
import io.bullpen.reference.audit.AuditSnapshot;
import io.bullpen.reference.audit.Auditor;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.sql.ValueText;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description = "Check that source records = accepted + late + rejected, and hash each query's output.")
final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private TableAccessOption tableAccess = new TableAccessOption();

    @Option(names = "--from", paramLabel = "TIME", description = "The first event time, such as 2027-01-08T14:30:00Z.")
    private @Nullable String startTime;

    @Option(names = "--to", paramLabel = "TIME", description = "The event time at which the range ends, exclusive.")
    private @Nullable String endTime;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AuditPeriod period = new AuditPeriod(
                startTime == null ? Long.MIN_VALUE : ValueText.parseTimestamp(startTime),
                endTime == null ? Long.MAX_VALUE : ValueText.parseTimestamp(endTime));
        if (period.startNanos() >= period.endNanos()) {
            throw new CommandException("--from %s must be before --to %s".formatted(startTime, endTime));
        }
        try (LogService log = kafka.connectRoutingLog(tableAccess);
                LogRecordStore store = new LogRecordStore(log)) {
            Namespace namespace = kafka.getNamespace();
            AuditSnapshot snapshot = AuditSnapshot.readSnapshot(log, namespace, store.readCatalog(namespace))
                    .join();
            AuditReport report = Auditor.auditRecords(store, namespace, snapshot, period);
            command.commandLine().getOut().println(report.formatText());
            return report.listProblems().isEmpty() ? 0 : 1;
        }
    }
}
