package io.bullpen.cli;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import io.bullpen.simulation.SimulatedRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** A test double of a schema registry in this JVM, with TLS and the user {@code feed}. */
final class SecuredRegistry implements AutoCloseable {
    private final SimulatedRegistry registry = new SimulatedRegistry();
    private final Path directory;
    private final HttpsServer server;

    SecuredRegistry(Path directory, int port) throws IOException {
        this.directory = directory;
        CredentialsGenerator.createDirectory(directory, List.of());
        Files.writeString(directory.resolve("registry.properties"), "correct=feed:secret\nwrong=feed:guess");
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.setHttpsConfigurator(
                new HttpsConfigurator(Credentials.readDirectory(directory).getTlsContext()));
        server.createContext("/", this::answerRequest).setAuthenticator(new BasicAuthenticator("registry") {
            @Override
            public boolean checkCredentials(String user, String password) {
                return user.equals("feed") && password.equals("secret");
            }
        });
        server.start();
    }

    String getUrl() {
        return "https://localhost:" + server.getAddress().getPort();
    }

    /** Returns the table options, with the {@code correct} or the {@code wrong} password. */
    String formatOptions(String passwordKey) {
        return """
                'schema-registry-url' = '%1$s', 'schema-registry.basic.auth.user.info' = '${file:%2$s/registry.properties:%3$s}',
                'schema-registry.ssl.truststore.type' = 'PEM', 'schema-registry.ssl.truststore.location' = '%2$s/ca.crt'
                """.formatted(getUrl(), directory, passwordKey);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            RegistryTransport.Response response = registry.sendRequest(new RegistryTransport.Request(
                            getUrl(),
                            new TreeMap<>(),
                            exchange.getRequestURI().toString(),
                            body.isEmpty() ? null : body))
                    .join();
            exchange.sendResponseHeaders(response.status(), 0);
            exchange.getResponseBody().write(response.body().getBytes(StandardCharsets.UTF_8));
        }
    }
}
