package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.sql.ClientProperties;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    void selectsNoClusterForDemoOrBenchFromGeneralSettings() throws IOException {
        Path file = Files.writeString(
                directory.resolve("bullpen.properties"),
                "kafka=real\nkafka-config=real\nurl=real\ncredentials=real\nthreads=3\nbench.prefix=chosen");
        Map<String, String> environment =
                Map.of("BULLPEN_CONFIG", file.toString(), "BULLPEN_DATA_DIR", "real", "BULLPEN_PREFIX", "real");

        assertThat(parseOptions(environment, "demo"))
                .contains("--threads=3")
                .noneMatch(option -> option.endsWith("=real"));
        assertThat(parseOptions(environment, "bench"))
                .contains("--prefix=chosen")
                .noneMatch(option -> option.endsWith("=real"));
    }

    @Test
    void prefersClusterOfFlagToConfiguredCluster() {
        Map<String, String> environment = Map.of(
                "BULLPEN_KAFKA",
                "real",
                "BULLPEN_PREFIX",
                "real",
                "BULLPEN_URL",
                "real",
                "BULLPEN_DATA_DIR",
                "state",
                "BULLPEN_BENCH_DATA_DIR",
                "real");

        assertThat(List.of("sql", "generate", "verify", "audit"))
                .allSatisfy(command -> assertThat(parseOptions(environment, command, "--data-dir=local"))
                        .noneMatch(option -> option.endsWith("=real")));
        assertThat(parseOptions(environment, "cluster", "start", "--data-dir=local"))
                .contains("--kafka=null");
        assertThat(parseOptions(environment, "bench", "--url=remote")).contains("--data-dir=null");
        assertThat(parseOptions(environment, "worker", "--data-dir=spill")).contains("--kafka=real");
        assertThat(parseOptions(environment, "verify")).contains("--kafka=real");
    }

    @Test
    void prefersLocalClusterOfVariableToClusterOfFile() throws IOException {
        Path file = Files.writeString(directory.resolve("bullpen.properties"), "kafka=real\nurl=real\nprefix=real");
        Map<String, String> environment =
                Map.of("BULLPEN_CONFIG", file.toString(), "BULLPEN_DATA_DIR", directory.toString());
        // The container image sets the variable to a directory without a local cluster.
        assertThat(parseOptions(environment, "sql")).contains("--url=real");

        Files.writeString(directory.resolve("cluster.json"), "{}");

        assertThat(List.of("sql", "generate", "verify", "audit"))
                .allSatisfy(command ->
                        assertThat(parseOptions(environment, command)).noneMatch(option -> option.endsWith("=real")));
        assertThat(parseOptions(environment, "verify", "--kafka=flag")).contains("--prefix=real");
        assertThat(parseOptions(environment, "worker")).contains("--kafka=real");
    }

    @Test
    void readsFirstKeyAfterByteOrderMark() throws IOException {
        Path file = Files.writeString(directory.resolve("bullpen.properties"), "\uFEFFprefix=staging\r\n");
        assertThat(parseOptions(Map.of(), "worker", "--config=" + file)).contains("--prefix=staging");
    }

    @Test
    void keepsTheStoredPrefixOfAnExplicitDataDirectory() {
        Map<String, String> environment = Map.of("BULLPEN_PREFIX", "production");

        assertThat(parseOptions(environment, "cluster", "start", "--data-dir=" + directory))
                .doesNotContain("--prefix=production");
        assertThat(parseOptions(environment, "cluster", "start")).contains("--prefix=production");
    }

    @Test
    void namesUnknownSetting() throws IOException {
        Path file = Files.writeString(directory.resolve("bullpen.properties"), "credential=misspelled");

        CommandResult.runCommand("worker", "--config=" + file).assertFailure("unknown settings [credential]");
    }

    @Test
    void warnsOfUnknownVariableWithoutItsValue() {
        assertThat(collectWarnings(
                        Map.of("BULLPEN_TREADS", "secret", "BULLPEN_WORKER_THREADS", "1", "BULLPEN_JAVA_OPTIONS", "")))
                .singleElement()
                .asString()
                .contains("BULLPEN_TREADS")
                .doesNotContain("secret");
    }

    @Test
    void acceptsVariablesOfKubernetesManifest() throws IOException {
        Map<String, String> environment = Pattern.compile("name: (BULLPEN_\\w+)\\s+value(?:From)?:\\s+\"?([^\\s\"]+)")
                .matcher(Files.readString(Path.of("../../dist/package/examples/kubernetes/node.yaml")))
                .results()
                .collect(Collectors.toMap(match -> match.group(1), match -> match.group(2)));

        assertThat(collectWarnings(environment)).isEmpty();
        assertThat(parseOptions(environment, "worker")).contains("--credentials=/etc/bullpen/credentials");
    }

    @Test
    void refusesMisspelledSecurityPropertyUnlessPluginMayReadIt() throws IOException {
        Path file = Files.writeString(
                directory.resolve("kafka.properties"),
                "sasl.login.class=Custom\nsasl.custom=1\nssl.truststore.type=PEM\nssl.trustore.location=ca.crt");

        CommandResult.runCommand("verify", "--kafka=", "--kafka-config=" + file)
                .assertFailure("'ssl.trustore.location' is unknown");
        assertThat(ClientProperties.findNameError("sasl.custom", "sasl.login.class"::equals))
                .isEmpty();
        assertThat(ClientProperties.findNameError("sasl.mechanisms", _ -> false))
                .isPresent();
    }

    private static List<String> collectWarnings(Map<String, String> environment) {
        StringWriter errors = new StringWriter();
        BullpenCommand.createCommandLine(environment)
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute("--version");
        return errors.toString().lines().toList();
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
