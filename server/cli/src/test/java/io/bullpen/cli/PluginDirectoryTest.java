package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher with a SASL login module that is not on Bullpen's class path. */
@Timeout(180)
class PluginDirectoryTest {
    private static final String LOGIN_MODULE = """
            public class VaultLogin extends org.apache.kafka.common.security.plain.PlainLoginModule {
                public void initialize(javax.security.auth.Subject subject, javax.security.auth.callback.CallbackHandler handler,
                        java.util.Map<String, ?> state, java.util.Map<String, ?> options) {
                    super.initialize(subject, handler, state, java.util.Map.of("username", "admin", "password", "%s"));
                }
            }
            """.formatted(SecuredBroker.PASSWORD);

    @TempDir
    Path home;

    @Test
    void logsInWithAModuleFromThePluginDirectory() throws Exception {
        try (SecuredBroker broker = new SecuredBroker(home.resolve("broker"))) {
            writeLibraryJar();
            String options = broker.formatOptions("unknown");
            Files.writeString(
                    broker.writeClientProperties("unknown"),
                    "sasl.jaas.config=VaultLogin required;\nclient.rack=zone-1\n",
                    StandardOpenOption.APPEND);
            assertThat(runGenerator(options, 1)).contains("No LoginModule found for VaultLogin");

            writePluginJar();

            assertThat(runGenerator(options, 0)).contains("100");
        }
    }

    private void writeLibraryJar() throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(System.getProperty("java.class.path").split(":"))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(home.resolve("lib")).resolve("bullpen.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private void writePluginJar() throws IOException {
        Path source = Files.writeString(home.resolve("VaultLogin.java"), LOGIN_MODULE);
        Path jar = Files.createDirectory(home.resolve("plugins")).resolve("vault.jar");
        runTool("javac", "-proc:none", "--class-path", System.getProperty("java.class.path"), source.toString());
        runTool("jar", "--create", "--file", jar.toString(), "-C", home.toString(), "VaultLogin.class");
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    private String runGenerator(String kafkaOptions, int expectedStatus) throws IOException, InterruptedException {
        var builder = new ProcessBuilder(
                        "bash",
                        "-euc",
                        "source ../../scripts/toolchain.sh; run_bullpen \"$BULLPEN_HOME/lib\" src/main/resources/jvm"
                                + " generate --preload --rate 100 --duration 1s --partitions 1 --workload ../../workloads"
                                + kafkaOptions)
                .redirectErrorStream(true);
        builder.environment().put("BULLPEN_HOME", home.toString());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
        return output;
    }
}
