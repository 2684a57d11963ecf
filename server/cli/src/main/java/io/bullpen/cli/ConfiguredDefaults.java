package io.bullpen.cli;

import io.bullpen.cli.common.Installation;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * Supplies the options that the command line omits, from the environment or else from a properties file. For {@code
 * worker --port}, the first of {@code BULLPEN_WORKER_PORT}, {@code BULLPEN_PORT}, {@code worker.port} and {@code port}
 * applies.
 */
final class ConfiguredDefaults implements IDefaultValueProvider {
    private static final String FILE_OPTION = "--config";
    private static final String VARIABLE_PREFIX = "BULLPEN_";
    private static final String OTHER_VARIABLES =
            VARIABLE_PREFIX + "(CONFIG|HOME|PLUGIN_DIRECTORY|AUDIT_HEAP|((WORKER|COORDINATOR|BROKER)_)?JAVA_OPTIONS)";

    /** The keys without a command's name that select a cluster. {@code demo} and {@code bench} create their own. */
    private static final Set<String> CLUSTER_KEYS =
            Set.of("kafka", "kafka-config", "prefix", "credentials", "url", "data-dir");

    /** The keys that a local cluster leaves unset by omitting the flag of its nodes. */
    private static final Set<String> OPTIONAL_ACCESS_KEYS = Set.of("kafka-config", "credentials");

    private final Map<String, String> environment;

    @Option(
            names = FILE_OPTION,
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description =
                    "A file of option=value lines. BULLPEN_<OPTION> variables override it, and flags override both.")
    private @Nullable Path file;

    private @Nullable Map<String, String> fileSettings;

    ConfiguredDefaults(Map<String, String> environment) {
        this.environment = environment;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (argument instanceof OptionSpec option && isOverriddenByFlag(option)) {
            return null;
        }
        return findOptionVariable(argument)
                .or(() -> streamApplicableKeys(argument)
                        .flatMap(key -> Stream.ofNullable(
                                getFileSettings(argument.command()).get(key)))
                        .findFirst()
                        .filter(_ -> !(argument instanceof OptionSpec option && isOverriddenByVariable(option))))
                .orElse(null);
    }

    /** Only warns, because other programs share the environment. Kubernetes derives variables from the names of services. */
    void reportUnknownVariables(CommandLine root) {
        Set<String> knownNames = streamAllKeys(root.getCommandSpec())
                .map(ConfiguredDefaults::formatVariable)
                .collect(Collectors.toSet());
        environment.keySet().stream()
                .filter(name -> name.startsWith(VARIABLE_PREFIX)
                        && !knownNames.contains(name)
                        && !name.matches(OTHER_VARIABLES))
                .sorted()
                .forEach(name -> root.getErr()
                        .println("bullpen: warning: ignoring the variable %s, which names no option that takes a value"
                                .formatted(name)));
    }

    /** Returns true if a flag has selected a cluster, which a configured value of {@code option} could replace. */
    private static boolean isOverriddenByFlag(OptionSpec option) {
        return isOverridden(option, name -> hasFlag(option.command(), name));
    }

    /** Returns true if a variable has selected a local cluster, which the file's value of {@code option} could replace. */
    private boolean isOverriddenByVariable(OptionSpec option) {
        return isOverridden(option, name -> name.equals("--data-dir") && selectsLocalCluster(option.command()));
    }

    /** The variable of {@code --data-dir} can also name a node's directory, as in the container image. That selects no cluster. */
    private boolean selectsLocalCluster(CommandSpec command) {
        Function<String, Optional<String>> variables =
                name -> Optional.ofNullable(command.findOption(name)).flatMap(this::findOptionVariable);
        return Stream.of("--kafka", "--url")
                        .noneMatch(name ->
                                hasFlag(command, name) || variables.apply(name).isPresent())
                && variables
                        .apply("--data-dir")
                        .filter(directory -> new LocalCluster(Path.of(directory)).hasTopology())
                        .isPresent();
    }

    /** {@code isSelected} tests the name of an option that selects a cluster. */
    private static boolean isOverridden(OptionSpec option, Predicate<String> isSelected) {
        CommandSpec command = option.command();
        String name = option.longestName().replaceFirst("^-+", "");
        return switch (command.name()) {
            // A node's --data-dir only holds its files.
            case "broker", "coordinator", "worker" -> false;
            case "start" -> (name.equals("kafka") || name.equals("prefix")) && isSelected.test("--data-dir");
            default -> CLUSTER_KEYS.contains(name) && isSelected.test(name.equals("data-dir") ? "--url" : "--data-dir");
        };
    }

    private static boolean hasFlag(CommandSpec command, String name) {
        OptionSpec option = command.findOption(name);
        return option != null && !option.originalStringValues().isEmpty();
    }

    private static boolean isApplicable(String key, CommandSpec command) {
        return switch (command.name()) {
            case "demo", "bench" -> !CLUSTER_KEYS.contains(key);
            default ->
                System.getProperty(Installation.LOCAL_NODE_PROPERTY) == null || !OPTIONAL_ACCESS_KEYS.contains(key);
        };
    }

    private static Stream<String> streamApplicableKeys(ArgSpec argument) {
        return listKeys(argument).stream().filter(key -> isApplicable(key, argument.command()));
    }

    private Optional<String> findOptionVariable(ArgSpec argument) {
        return streamApplicableKeys(argument)
                .flatMap(key -> findVariable(key).stream())
                .findFirst();
    }

    private Optional<String> findVariable(String key) {
        return Optional.ofNullable(environment.get(formatVariable(key)));
    }

    private static String formatVariable(String key) {
        return VARIABLE_PREFIX + key.toUpperCase(Locale.ROOT).replaceAll("[.-]", "_");
    }

    private Map<String, String> getFileSettings(CommandSpec command) {
        Path path = file != null ? file : findVariable("config").map(Path::of).orElse(null);
        if (fileSettings == null && path != null) {
            fileSettings = readSettings(path, command);
        }
        return Objects.requireNonNullElse(fileSettings, Map.of());
    }

    private static Map<String, String> readSettings(Path path, CommandSpec command) {
        try {
            Map<String, String> settings = PropertiesFile.readProperties(path);
            Set<String> unknownKeys = new TreeSet<>(settings.keySet());
            streamAllKeys(command.root()).forEach(unknownKeys::remove);
            if (!unknownKeys.isEmpty()) {
                throw new ParameterException(
                        command.commandLine(),
                        "%s has the unknown settings %s; use options that take a value, such as kafka or worker.threads"
                                .formatted(path, unknownKeys));
            }
            return settings;
        } catch (IOException failure) {
            throw new ParameterException(command.commandLine(), "cannot read the configuration file " + path, failure);
        }
    }

    private static Stream<String> streamAllKeys(CommandSpec command) {
        return Stream.concat(
                command.options().stream().flatMap(option -> listKeys(option).stream()),
                command.subcommands().values().stream().flatMap(child -> streamAllKeys(child.getCommandSpec())));
    }

    /** A switch has no keys, because picocli would make it invert a configured default. */
    private static List<String> listKeys(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)
                || option.arity().max() == 0
                || option.longestName().equals(FILE_OPTION)) {
            return List.of();
        }
        String name = option.longestName().replaceFirst("^-+", "");
        return List.of((option.command().qualifiedName(".") + "." + name).replaceFirst("^bullpen\\.", ""), name);
    }
}
