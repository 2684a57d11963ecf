package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.pgwire.PgServer;
import io.bullpen.security.Authenticator;
import io.bullpen.security.CredentialsGenerator;
import io.bullpen.session.SqlService;
import io.bullpen.session.SqlSession;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server knows no user, so a client that trusts it receives {@link #LOGIN_ERROR}. */
@Timeout(120)
class SqlUrlTest {
    private static final String LOGIN_ERROR = "password authentication failed for user \"ann\"";

    private final Path directory;

    @AutoClose
    private final PgServer server;

    SqlUrlTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        CredentialsGenerator.createDirectory(directory.resolve("other"), List.of());
        var credentials = CredentialsGenerator.createDirectory(directory.resolve("server"), List.of());
        var service = (SqlService) Proxy.newProxyInstance(
                SqlService.class.getClassLoader(),
                new Class<?>[] {SqlService.class, SqlSession.class},
                (proxy, method, _) -> switch (method.getName()) {
                    case "getLeaderToken" -> "";
                    case "servesLocally" -> false;
                    case "findForwardingAddress" -> Optional.empty();
                    default -> proxy;
                });
        server = PgServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                service,
                new Authenticator(credentials, _ -> Optional.empty()));
    }

    @ParameterizedTest
    @CsvSource({
        "require, other, PKIX path",
        "prefer, other, PKIX path",
        "require, server, " + LOGIN_ERROR,
        "prefer, server, " + LOGIN_ERROR
    })
    void verifiesCertificateWheneverRootCertificateExists(String mode, String authority, String expectedError) {
        runClient("postgresql://ann:x@ADDRESS/bullpen?sslmode=%s&sslrootcert=%s"
                        .formatted(mode, directory.resolve(authority, "ca.crt")))
                .assertFailure(expectedError);
    }

    @ParameterizedTest
    @CsvSource({"other, PKIX path", "server, " + LOGIN_ERROR})
    void readsTlsParametersFromEnvironment(String authority, String expectedError) throws IOException {
        ProcessBuilder client = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@src/main/resources/jvm/common.options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        BullpenCommand.class.getName(),
                        "sql",
                        "--command=SELECT 1",
                        "--url=postgresql://ann:x@localhost:%d/bullpen".formatted(server.getPort()))
                .redirectErrorStream(true);
        client.environment().put("PGSSLMODE", "verify-full");
        client.environment()
                .put("PGSSLROOTCERT", directory.resolve(authority, "ca.crt").toString());

        assertThat(client.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains(expectedError);
    }

    @Test
    void triesEachHost() {
        runClient("postgresql://ann:se^cr et@localhost:%d,ADDRESS/bullpen".formatted(ProcessCluster.findBasePort()))
                .assertFailure(LOGIN_ERROR);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ann:secret^@ADDRESS", "ann:secret%zz@ADDRESS", "ann:secret/x@ADDRESS", "ann:x@secret@ADDRESS",
                        "ann:1?secret@ADDRESS",
                "ann:x@secret/x@ADDRESS", "ann:secret#@ADDRESS", "ADDRESS?password=x@secret",
                        "ADDRESS?password=x&secret", "ann:secret"
            })
    void printsNoPassword(String url) {
        CommandResult result = runClient("postgresql://" + url);

        result.assertFailure("bullpen: ");
        assertThat(result.errors()).doesNotContain("secret");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sql --help",
                "apply --help",
                "bench --help",
                "sql URL",
                "sql --uri=URL",
                "sql --url URL --unknown",
                "bench --rate URL"
            })
    void printsNoPasswordWithUsage(String arguments) {
        String url = "postgresql://ann:secret@localhost:%d/bullpen".formatted(server.getPort());
        StringWriter output = new StringWriter();

        BullpenCommand.createCommandLine(Map.of("BULLPEN_URL", url, "BULLPEN_BENCH_URL", url))
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments.replace("URL", url).split(" "));

        assertThat(output.toString()).isNotEmpty().doesNotContain("secret");
    }

    private CommandResult runClient(String url) {
        return CommandResult.runCommand(
                "sql", "--command=SELECT 1", "--url", url.replace("ADDRESS", "localhost:" + server.getPort()));
    }
}
