package io.bullpen.kafka;

import io.bullpen.environment.log.RegistryTransport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reaches schema registries over HTTP or HTTPS. A TLS context is shared only for a second, so requests use the current
 * secrets and certificates. It follows no redirect, which could send the credentials to another host.
 */
final class HttpRegistryTransport implements RegistryTransport {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SHARING_DURATION = Duration.ofSeconds(1);
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final String USER_INFO = "basic.auth.user.info";
    private static final String BEARER_TOKEN = "bearer.auth.token";
    private static final String MEDIA_TYPE = "application/vnd.schemaregistry.v1+json";
    private static final ConfigDef PROPERTIES = new ConfigDef()
            .withClientSslSupport()
            .define(USER_INFO, ConfigDef.Type.PASSWORD, null, ConfigDef.Importance.HIGH, "USER:PASSWORD")
            .define(BEARER_TOKEN, ConfigDef.Type.PASSWORD, null, ConfigDef.Importance.HIGH, "A bearer token");

    private final Map<String, String> secretProviders;
    private final Map<Map<String, String>, SSLSocketFactory> factoriesByProperties = new ConcurrentHashMap<>();
    private final TableAccess tableAccess;

    HttpRegistryTransport(Map<String, String> secretProviders, TableAccess tableAccess) {
        this.tableAccess = tableAccess;
        this.secretProviders = secretProviders;
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(this::connectAndSend, Thread::startVirtualThread);
    }

    private CompletableFuture<Response> connectAndSend(Request request) {
        tableAccess.checkUrl(request.url());
        tableAccess.checkProperties(request.properties());
        AbstractConfig configuration = new AbstractConfig(PROPERTIES, request.properties(), secretProviders, false);
        CompletableFuture<Response> response = new CompletableFuture<>();
        Thread sender = Thread.startVirtualThread(() -> {
            try {
                response.complete(exchangeMessages(openConnection(request, configuration), request.body()));
            } catch (IOException | RuntimeException failure) {
                response.completeExceptionally(failure);
            }
        });
        // An interrupt closes the socket on which a virtual thread waits.
        return response.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).whenComplete((_, failure) -> {
            if (failure instanceof TimeoutException) {
                sender.interrupt();
            }
        });
    }

    private static Response exchangeMessages(HttpURLConnection connection, @Nullable String body) throws IOException {
        if (body != null) {
            connection.setRequestProperty("Content-Type", MEDIA_TYPE);
            connection.setRequestMethod("POST");
            connection.setDoOutput(true);
            try (OutputStream output = connection.getOutputStream()) {
                output.write(body.getBytes(StandardCharsets.UTF_8));
            }
        }
        int status = connection.getResponseCode();
        try (InputStream input = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            byte[] bytes = input == null ? new byte[0] : input.readNBytes(MAX_RESPONSE_BYTES + 1);
            if (bytes.length > MAX_RESPONSE_BYTES) {
                throw new IOException("the response has more than " + MAX_RESPONSE_BYTES + " bytes");
            }
            return new Response(status, new String(bytes, StandardCharsets.UTF_8));
        }
    }

    /** The JDK reuses a TLS connection only for the factory that made it. */
    private SSLSocketFactory getSocketFactory(Request request, AbstractConfig configuration) {
        return factoriesByProperties.computeIfAbsent(request.properties(), properties -> {
            CompletableFuture.delayedExecutor(SHARING_DURATION.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> factoriesByProperties.remove(properties));
            try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
                tls.configure(configuration.values());
                return tls.sslContext().getSocketFactory();
            }
        });
    }

    private HttpURLConnection openConnection(Request request, AbstractConfig configuration) throws IOException {
        URI uri = URI.create(request.url().replaceFirst("/$", "") + request.path());
        if (!(uri.toURL().openConnection() instanceof HttpURLConnection connection)) {
            throw new IOException("the URL does not start with http:// or https://");
        }
        if (connection instanceof HttpsURLConnection secured) {
            secured.setSSLSocketFactory(getSocketFactory(request, configuration));
        }
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Accept", MEDIA_TYPE + ", application/json");
        Password userInfo = configuration.getPassword(USER_INFO);
        Password token = configuration.getPassword(BEARER_TOKEN);
        if (userInfo != null) {
            connection.setRequestProperty(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(userInfo.value().getBytes(StandardCharsets.UTF_8)));
        } else if (token != null) {
            // The builder's own error would quote the token.
            if (!token.value().strip().matches("\\p{Graph}+")) {
                throw new IllegalArgumentException(BEARER_TOKEN + " has characters that a header cannot hold");
            }
            connection.setRequestProperty(
                    "Authorization", "Bearer " + token.value().strip());
        }
        return connection;
    }
}
