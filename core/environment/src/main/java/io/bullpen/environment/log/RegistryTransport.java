package io.bullpen.environment.log;

import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends requests to the schema registries that accompany Kafka clusters. Any thread may call it, and no call blocks. */
@FunctionalInterface
public interface RegistryTransport {
    /** Returns a future that fails, after a bounded time, if no response arrives. */
    CompletableFuture<Response> sendRequest(Request request);

    /**
     * A POST of {@code body}, or else a GET.
     *
     * @param url the registry's base URL
     * @param properties the authentication and TLS properties, in which secrets are references
     */
    record Request(
            String url,
            SortedMap<String, String> properties,
            String path,
            @Nullable String body) {}

    record Response(int status, String body) {}
}
