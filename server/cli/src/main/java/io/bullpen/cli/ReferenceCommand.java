package io.bullpen.cli;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.cli.option.TableAccessOption;
import io.bullpen.environment.log.LogService;
import io.bullpen.reference.ExpectedRows;
import io.bullpen.reference.store.LogRecordStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "reference",
        description = "Run a query on one node over the stored input, and print its final rows as JSON lines.")
final class ReferenceCommand implements Callable<Integer> {
    private static final int ROWS_PER_FLUSH = 1_024;

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Mixin
    private TableAccessOption tableAccess = new TableAccessOption();

    @Option(
            names = "--query",
            paramLabel = "NAME",
            split = ",",
            description = "The queries to run, one after another. Default: all.")
    private @Nullable List<String> queryNames;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (LogService log = kafka.connectRoutingLog(tableAccess)) {
            for (String queryName : queryNames != null ? queryNames : listQueryNames(log)) {
                command.commandLine().getErr().printf("%s: %,d rows%n", queryName, printRows(log, queryName));
            }
        }
        return 0;
    }

    private List<String> listQueryNames(LogService log) throws IOException {
        try (LogRecordStore store = new LogRecordStore(log)) {
            List<String> names = store.readCatalog(kafka.getNamespace()).queries().values().stream()
                    .map(entry -> entry.query().name())
                    .distinct()
                    .toList();
            if (names.isEmpty()) {
                throw new CommandException("the catalog has no query to run; use CREATE QUERY");
            }
            return names;
        }
    }

    /** Returns the row count. */
    private long printRows(LogService log, String queryName) throws IOException {
        PrintWriter output = command.commandLine().getOut();
        AtomicLong rowCount = new AtomicLong();
        ExpectedRows.printRows(log, kafka.getNamespace(), queryName, row -> {
                    output.append(row).append('\n');
                    if (rowCount.incrementAndGet() % ROWS_PER_FLUSH == 0) {
                        flushOutput(output);
                    }
                })
                .ifPresent(command.commandLine().getErr()::println);
        flushOutput(output);
        return rowCount.get();
    }

    private static void flushOutput(PrintWriter output) {
        if (output.checkError()) {
            throw new CommandException("the output is closed or its disk is full");
        }
    }
}
