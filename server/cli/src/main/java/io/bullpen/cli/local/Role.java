package io.bullpen.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The kinds of nodes, with their ports relative to a cluster's base port. */
public enum Role {
    /** Has a client port and a controller port. */
    BROKER(15, 2),
    /** Has a SQL port, an HTTP port and a node port. */
    COORDINATOR(0, 3),
    WORKER(30, 1);

    final int firstPortOffset;
    final int portCount;

    Role(int firstPortOffset, int portCount) {
        this.firstPortOffset = firstPortOffset;
        this.portCount = portCount;
    }

    /** Returns the name of the command that runs this role. */
    @JsonValue
    public String getCommandName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the JVM options of every node with this role. */
    public List<String> listJavaOptions() {
        List<String> fileNames = switch (this) {
            case BROKER -> List.of("common", "node", "collector");
            case COORDINATOR -> List.of("common", "node", "coordinator");
            case WORKER -> List.of("common", "collector", "worker");
        };
        return fileNames.stream().flatMap(name -> readOptionFile(name).stream()).toList();
    }

    /** Reads one of the argument files that the {@code bullpen} script also passes to {@code java}. */
    private static List<String> readOptionFile(String name) {
        try (InputStream file = Objects.requireNonNull(Role.class.getResourceAsStream("/jvm/" + name + ".options"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
