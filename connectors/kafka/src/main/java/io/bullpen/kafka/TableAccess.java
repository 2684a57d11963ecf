package io.bullpen.kafka;

import io.bullpen.environment.log.LogException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigTransformer;
import org.jspecify.annotations.Nullable;

/**
 * The addresses, files, variables and plug-ins that a table's options may make this process use. Without that limit, a
 * SQL administrator could send any secret of the host to a server of their own.
 *
 * @param entries null to allow everything
 * @param allowsAnyAddress true if addresses need no entry
 */
public record TableAccess(@Nullable List<String> entries, boolean allowsAnyAddress) {
    public static final TableAccess UNRESTRICTED = new TableAccess(null, true);
    public static final TableAccess ONLY_ADDRESSES = new TableAccess(List.of(), true);

    private static final Pattern SINGLE_REFERENCE = Pattern.compile("\\$\\{(env:\\w+|file:[^:},]+:[\\w.-]+)}");
    private static final Pattern URL_FORMAT =
            Pattern.compile("https?://(?<host>[\\w.-]+|\\[[\\p{XDigit}:.]+])(?<port>:[0-9]+)?(/.*)?");
    private static final Pattern PLUGIN_PROPERTY =
            Pattern.compile(".*\\.(class|cmd)|metric\\.reporters|security\\.providers");

    /** Parses comma-separated entries. */
    public static TableAccess parseList(String list) {
        return new TableAccess(splitList(list), false);
    }

    /** Throws if {@code properties}, of a Kafka or registry client, name anything that is not allowed. */
    void checkProperties(Map<String, String> properties) {
        properties.forEach((name, value) -> {
            ConfigTransformer.DEFAULT_PATTERN.matcher(value).results().forEach(reference -> {
                if (reference.group(1).equals("env")) {
                    checkEntry("variable", reference.group(4));
                } else {
                    checkFile(Objects.requireNonNullElse(reference.group(3), ""));
                }
            });
            // The operator controls the value of an allowed reference.
            if (!SINGLE_REFERENCE.matcher(value).matches()) {
                checkValue(name, value);
            }
        });
    }

    void checkUrl(String url) {
        Matcher parts = URL_FORMAT.matcher(url);
        if (!parts.matches()) {
            checkAddress("URL", url);
            return;
        }
        String defaultPort = url.startsWith("https") ? ":443" : ":80";
        checkAddress("address", parts.group("host") + Objects.requireNonNullElse(parts.group("port"), defaultPort));
    }

    private void checkValue(String name, String value) {
        if (name.equals("bootstrap.servers")) {
            splitList(value).forEach(address -> checkAddress("address", address));
        } else if (name.endsWith(".url")) {
            checkUrl(value);
        } else if (name.endsWith(".location") || name.endsWith(".file")) {
            checkFile(value);
        } else if (PLUGIN_PROPERTY.matcher(name).matches()) {
            splitList(value).forEach(plugin -> checkEntry("plug-in", plugin));
        }
    }

    /** Refuses {@code ..}, which after a symbolic link can leave a directory that the normalized path stays in. */
    void checkFile(String file) {
        if (entries != null
                && (!file.startsWith("/")
                        || file.contains("/../")
                        || entries.stream().noneMatch(Path.of(file)::startsWith))) {
            throw createRefusal("file", file);
        }
    }

    private void checkAddress(String kind, String address) {
        if (!allowsAnyAddress) {
            checkEntry(kind, address);
        }
    }

    private void checkEntry(String kind, String name) {
        if (entries != null && !entries.contains(name)) {
            throw createRefusal(kind, name);
        }
    }

    /** The queries of an existing table wait, as they do for a missing secret, until a node restarts with the entry. */
    private static LogException createRefusal(String kind, String name) {
        return new LogException(
                LogException.Reason.UNAVAILABLE,
                "tables may not use the %s \"%s\"; add it to --table-access of every node, and of verify, audit and reference"
                        .formatted(kind, name),
                null);
    }

    private static List<String> splitList(String list) {
        return Arrays.stream(list.split(",", -1))
                .map(String::strip)
                .filter(entry -> !entry.isEmpty())
                .toList();
    }
}
