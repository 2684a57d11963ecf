package io.bullpen.console;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * The body of a coordinator's {@code /health} response.
 *
 * @param workers the IDs of the workers whose heartbeats arrive; empty on a standby
 * @param warming true while a worker runs a plan on synthetic rows
 */
public record HealthReport(boolean leader, List<String> workers, boolean warming) {
    static final String PATH = "/health";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MILLIS = 2_000;

    static HealthReport of(ClusterControl control) {
        List<String> workers = control.getStatus().workers().stream()
                .filter(worker -> worker.state() != ClusterStatus.State.FAILED)
                .map(ClusterStatus.WorkerStatus::id)
                .toList();
        return new HealthReport(
                control.isLeader(),
                workers,
                control.getStatus().workers().stream().anyMatch(ClusterStatus.WorkerStatus::warming));
    }

    /** Returns the report of the coordinator at {@code baseUrl}, unless it does not answer. */
    public static Optional<HealthReport> tryFetch(String baseUrl, @Nullable Credentials credentials) {
        try {
            URLConnection connection = URI.create(baseUrl + PATH).toURL().openConnection(Proxy.NO_PROXY);
            if (credentials != null && connection instanceof HttpsURLConnection secured) {
                secured.setSSLSocketFactory(credentials.getTlsContext().getSocketFactory());
                // That context trusts one certificate, which identifies a node under any host name.
                secured.setHostnameVerifier((_, _) -> true);
                secured.setRequestProperty("Connection", "close");
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(JSON.readValue(body, HealthReport.class));
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
