package io.bullpen.kafka;

import io.bullpen.environment.log.RegistryTransport;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * Reaches schema registries over HTTP or HTTPS. Requests are rare, so each has its own connection, and reads the current
 * secrets and certificates. It follows no redirect, which could send the credentials to another host.
 */
final class HttpRegistryTransport implements RegistryTransport {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final String USER_INFO = "basic.auth.user.info";
    private static final String BEARER_TOKEN = "bearer.auth.token";
    private static final String MEDIA_TYPE = "application/vnd.schemaregistry.v1+json";
    private static final ConfigDef PROPERTIES = new ConfigDef()
            .withClientSslSupport()
            .define(USER_INFO, ConfigDef.Type.PASSWORD, null, ConfigDef.Importance.HIGH, "USER:PASSWORD")
            .define(BEARER_TOKEN, ConfigDef.Type.PASSWORD, null, ConfigDef.Importance.HIGH, "A bearer token");

    private final Map<String, String> secretProviders;

    HttpRegistryTransport(Map<String, String> secretProviders) {
        this.secretProviders = secretProviders;
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(this::connectAndSend, Thread::startVirtualThread);
    }

    private CompletableFuture<Response> connectAndSend(Request request) {
        AbstractConfig configuration = new AbstractConfig(PROPERTIES, request.properties(), secretProviders, false);
        HttpRequest httpRequest = buildRequest(request, configuration);
        HttpClient client;
        try (DefaultSslEngineFactory tls = new DefaultSslEngineFactory()) {
            tls.configure(configuration.values());
            client = HttpClient.newBuilder()
                    .sslContext(tls.sslContext())
                    .version(HttpClient.Version.HTTP_1_1)
                    .build();
        }
        return client.sendAsync(
                        httpRequest,
                        HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES))
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> client.shutdownNow())
                .thenApply(response -> new Response(response.statusCode(), response.body()));
    }

    private static HttpRequest buildRequest(Request request, AbstractConfig configuration) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(
                        URI.create(request.url().replaceFirst("/$", "") + request.path()))
                .header("Accept", MEDIA_TYPE + ", application/json");
        if (request.body() != null) {
            builder.header("Content-Type", MEDIA_TYPE).POST(HttpRequest.BodyPublishers.ofString(request.body()));
        }
        Password userInfo = configuration.getPassword(USER_INFO);
        Password token = configuration.getPassword(BEARER_TOKEN);
        if (userInfo != null) {
            builder.header(
                    "Authorization",
                    "Basic "
                            + Base64.getEncoder()
                                    .encodeToString(userInfo.value().getBytes(StandardCharsets.UTF_8)));
        } else if (token != null) {
            // The builder's own error would quote the token.
            if (!token.value().strip().matches("\\p{Graph}+")) {
                throw new IllegalArgumentException(BEARER_TOKEN + " has characters that a header cannot hold");
            }
            builder.header("Authorization", "Bearer " + token.value().strip());
        }
        return builder.build();
    }
}
