package io.bullpen.cli;

import io.bullpen.benchmark.BenchmarkException;
import io.bullpen.cli.bench.BenchCommand;
import io.bullpen.cli.bench.DemoCommand;
import io.bullpen.cli.bench.GraphBenchCommand;
import io.bullpen.cli.client.SqlCommand;
import io.bullpen.cli.generate.GenerateCommand;
import io.bullpen.cli.node.BrokerCommand;
import io.bullpen.cli.node.CoordinatorCommand;
import io.bullpen.cli.node.WorkerCommand;
import io.bullpen.data.QueryException;
import io.bullpen.environment.log.LogException;
import io.bullpen.sql.lexer.Intervals;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. The exit status is 0 for success, 1 for a failure and 2 for invalid arguments. */
@Command(
        name = "bullpen",
        description = "A parallel streaming SQL engine for Kafka.",
        version = "bullpen 0.1.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            SqlCommand.class,
            GenerateCommand.class,
            BenchCommand.class,
            GraphBenchCommand.class,
            VerifyCommand.class,
            AuditCommand.class,
            ReferenceCommand.class,
            CredentialsCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            BrokerCommand.class
        })
public final class BullpenCommand {
    private BullpenCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(System.getenv());
    }

    static CommandLine createCommandLine(Map<String, String> environment) {
        ConfiguredDefaults defaults = new ConfiguredDefaults(environment);
        return new CommandLine(new BullpenCommand())
                .addMixin("defaults", defaults)
                .setDefaultValueProvider(defaults)
                .registerConverter(Duration.class, BullpenCommand::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((failure, commandLine, _) -> {
                    Optional<String> message = findUserMessage(failure);
                    commandLine.getErr().println("bullpen: " + message.orElseThrow(() -> failure));
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    /** Returns the message of an expected failure. Any other failure is a defect, and needs its stack trace. */
    private static Optional<String> findUserMessage(Throwable failure) {
        return switch (failure) {
            case CompletionException _, ExecutionException _ ->
                Optional.ofNullable(failure.getCause()).flatMap(BullpenCommand::findUserMessage);
            case NoSuchFileException missing -> Optional.of(missing.getFile() + " does not exist");
            case FileSystemException _ -> Optional.of("cannot access " + failure.getMessage());
            case UncheckedIOException wrapper
            when wrapper.getCause() instanceof FileSystemException cause -> findUserMessage(cause);
            case CommandException _,
                    BenchmarkException _,
                    QueryException _,
                    LogException _,
                    SQLException _,
                    UncheckedIOException _,
                    IllegalArgumentException _ -> Optional.ofNullable(failure.getMessage());
            default -> Optional.empty();
        };
    }

    /** Returns the directory of the bundled workloads. The launcher sets {@code bullpen.home}. */
    public static Path getWorkloadDirectory() {
        return Path.of(System.getProperty("bullpen.home", ""), "workloads");
    }

    /** Parses an amount with a unit, seconds without one, or a default that the help prints, such as PT0.2S. */
    public static Duration parseDuration(String text) {
        Long nanos = Intervals.tryParseDuration(text.matches("[0-9.]+") ? text + "s" : text.replaceFirst("^PT", ""));
        if (nanos == null) {
            throw new IllegalArgumentException("'%s' is not a duration such as 500ms, 60s or 10m".formatted(text));
        }
        return Duration.ofNanos(nanos);
    }
}
