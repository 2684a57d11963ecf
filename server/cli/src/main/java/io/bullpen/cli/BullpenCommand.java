package io.bullpen.cli;

import io.bullpen.benchmark.BenchmarkException;
import io.bullpen.cli.backup.BackupCommand;
import io.bullpen.cli.backup.RestoreCommand;
import io.bullpen.cli.bench.BenchCommand;
import io.bullpen.cli.bench.DemoCommand;
import io.bullpen.cli.bench.GraphBenchCommand;
import io.bullpen.cli.client.SqlCommand;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.Durations;
import io.bullpen.cli.generate.GenerateCommand;
import io.bullpen.cli.node.BrokerCommand;
import io.bullpen.cli.node.CoordinatorCommand;
import io.bullpen.cli.node.WorkerCommand;
import io.bullpen.cli.project.ApplyCommand;
import io.bullpen.cli.project.TestCommand;
import io.bullpen.data.QueryException;
import io.bullpen.environment.log.LogException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** The entry point. The exit status is 0 for success, 1 for a failure and 2 for invalid arguments. */
@Command(
        name = "bullpen",
        description = "A parallel streaming SQL engine for Kafka.",
        version = "bullpen 0.4.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            SqlCommand.class,
            ApplyCommand.class,
            TestCommand.class,
            GenerateCommand.class,
            BenchCommand.class,
            GraphBenchCommand.class,
            VerifyCommand.class,
            AuditCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ReferenceCommand.class,
            CredentialsCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            BrokerCommand.class
        })
public final class BullpenCommand {
    private BullpenCommand() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        loadVectorModule();
        System.exit(createCommandLine()
                .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
                .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
                .execute(arguments));
    }

    /** Requires the export in {@code jvm/common.options}. The operators use the module, and many commands run them. */
    private static void loadVectorModule() throws ReflectiveOperationException {
        Class.forName("jdk.internal.module.Modules")
                .getMethod("loadModule", String.class)
                .invoke(null, "jdk.incubator.vector");
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(System.getenv());
    }

    static CommandLine createCommandLine(Map<String, String> environment) {
        ConfiguredDefaults defaults = new ConfiguredDefaults(environment);
        CommandLine root = new CommandLine(new BullpenCommand());
        var usageHandler = root.getParameterExceptionHandler();
        return root.setParameterExceptionHandler(
                        (failure, arguments) -> usageHandler.handleParseException(redactUrls(failure), arguments))
                .addMixin("defaults", defaults)
                .setDefaultValueProvider(defaults)
                .registerConverter(Duration.class, Durations::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(arguments -> {
                    defaults.reportUnknownVariables(arguments.commandSpec().commandLine());
                    return new CommandLine.RunLast().execute(arguments);
                })
                .setExecutionExceptionHandler((failure, commandLine, _) -> {
                    Optional<String> message = findUserMessage(failure);
                    commandLine.getErr().println("bullpen: " + message.orElseThrow(() -> failure));
                    return CommandLine.ExitCode.SOFTWARE;
                });
    }

    /** picocli quotes a misplaced argument, and a SQL URL can contain a password. */
    private static ParameterException redactUrls(ParameterException failure) {
        String message = String.valueOf(failure.getMessage());
        String redacted = message.replaceFirst("(?s)(postgres(?:ql)?://).*?('?)\\z", "$1...$2");
        return redacted.equals(message) ? failure : new ParameterException(failure.getCommandLine(), redacted);
    }

    /** Returns the message of an expected failure. Any other failure is a defect, and needs its stack trace. */
    private static Optional<String> findUserMessage(Throwable failure) {
        return switch (failure) {
            case CompletionException _, ExecutionException _ ->
                Optional.ofNullable(failure.getCause()).flatMap(BullpenCommand::findUserMessage);
            case NoSuchFileException missing -> Optional.of(missing.getFile() + " does not exist");
            case CharacterCodingException _ -> Optional.of("an input file is not UTF-8 text; save it in UTF-8");
            case FileSystemException _ -> Optional.of("cannot access " + failure.getMessage());
            case UncheckedIOException wrapper
            when wrapper.getCause() instanceof FileSystemException cause -> findUserMessage(cause);
            case CommandException _,
                    BenchmarkException _,
                    QueryException _,
                    LogException _,
                    SQLException _,
                    IOException _,
                    UncheckedIOException _,
                    IllegalArgumentException _ -> Optional.ofNullable(failure.getMessage());
            default -> Optional.empty();
        };
    }
}
