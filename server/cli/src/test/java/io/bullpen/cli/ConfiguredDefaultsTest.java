package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfiguredDefaultsTest {
    @TempDir
    Path directory;

    @Test
    void prefersFlagsToEnvironmentToFile() throws IOException {
        Path file = Files.writeString(
                directory.resolve("bullpen.properties"),
                "id=file\nprefix=file\nkafka=file\nport=1\nworker.port=2\nsql-port=3\ncluster.start.workers=4");
        Map<String, String> environment =
                Map.of("BULLPEN_ID", "environment", "BULLPEN_PREFIX", "general", "BULLPEN_WORKER_PREFIX", "specific");

        assertThat(parseOptions(environment, "worker", "--id=flag", "--config=" + file))
                .contains("--id=flag", "--prefix=specific", "--kafka=file", "--port=2", "--host=127.0.0.1");
        assertThat(parseOptions(Map.of("BULLPEN_CONFIG", file.toString()), "coordinator"))
                .contains("--port=1", "--sql-port=3");
        assertThat(parseOptions(Map.of(), "--config=" + file, "cluster", "start"))
                .contains("--workers=4");
    }

    @Test
    void readsFirstKeyAfterByteOrderMark() throws IOException {
        Path file = Files.writeString(directory.resolve("bullpen.properties"), "\uFEFFprefix=staging\r\n");
        assertThat(parseOptions(Map.of(), "worker", "--config=" + file)).contains("--prefix=staging");
    }

    @Test
    void namesUnknownSetting() throws IOException {
        Path file = Files.writeString(directory.resolve("bullpen.properties"), "credential=misspelled");

        CommandResult.runCommand("worker", "--config=" + file).assertFailure("unknown settings [credential]");
    }

    private static List<String> parseOptions(Map<String, String> environment, String... arguments) {
        return BullpenCommand.createCommandLine(environment)
                .parseArgs(arguments)
                .asCommandLineList()
                .getLast()
                .getCommandSpec()
                .options()
                .stream()
                .map(option -> option.longestName() + "=" + option.getValue())
                .toList();
    }
}
