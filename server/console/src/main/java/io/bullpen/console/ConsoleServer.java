package io.bullpen.console;

import io.bullpen.catalog.LeaderEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.security.Authenticator;
import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.http.ServiceUnavailableResponse;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP server of one coordinator. */
public final class ConsoleServer implements AutoCloseable {
    static final String READY_PATH = "/ready";

    private static final String RELATIONS_PATH = "/api/relations";
    private static final String OUTAGES_PATH = "/api/log-outages";

    /** What the page of a running subscription needs. */
    private static final Set<String> STANDBY_PATHS = Set.of(SqlEndpoint.EVENTS_PATH, RELATIONS_PATH, OUTAGES_PATH);

    private final ConsoleBackend backend;
    private final RateHistory history = new RateHistory();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("console-sampler").factory());
    private final Javalin server;

    /** Listens on {@code address}. Without {@code authenticator} it serves plain HTTP to anyone who can connect. */
    public ConsoleServer(InetSocketAddress address, ConsoleBackend backend, @Nullable Authenticator authenticator) {
        this.backend = backend;
        server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.startup.showOldJavalinVersionWarning = false;
                    config.jetty.addConnector((jetty, http) -> createConnector(jetty, http, address, authenticator));
                    config.staticFiles.add("/io/bullpen/console/web");
                    config.staticFiles.enableWebjars();
                    config.routes.before(new RequestGuard(
                            address.getHostString(), authenticator, backend.control()::hasLoadedCatalog)::checkRequest);
                    addRoutes(config.routes);
                })
                .start();
        var _ = sampler.scheduleWithFixedDelay(this::recordSample, 0, 1, TimeUnit.SECONDS);
    }

    public int getPort() {
        return server.port();
    }

    @Override
    public void close() {
        sampler.shutdownNow();
        server.stop();
    }

    /** A standby receives no reports, so its samples would show an idle cluster after a takeover. */
    private void recordSample() {
        if (backend.control().isLeader()) {
            history.addSample(backend.clock().millis(), backend.listDataflows());
        }
    }

    private void addRoutes(RoutesConfig routes) {
        routes.get(HealthReport.PATH, context -> context.json(HealthReport.of(backend.control())));
        routes.get(READY_PATH, this::sendReadiness);
        routes.get("/metrics", this::sendMetrics);

        StatusEndpoints status = new StatusEndpoints(backend, history);
        routes.before("/api/*", context -> {
            if (!STANDBY_PATHS.contains(context.path()) || !backend.control().hasLoadedCatalog()) {
                requireLeader();
            }
        });
        routes.get("/api/overview", status::sendOverview);
        routes.get("/api/views/{name}", status::sendView);
        routes.get(RELATIONS_PATH, status::sendRelations);
        routes.get(
                OUTAGES_PATH,
                context -> context.json(backend.control().getStatus().explainLogOutage().stream()
                        .toList()));
        routes.get("/api/query", status::sendQuery);
        routes.get(
                "/api/side-outputs",
                context -> context.json(SideOutputTail.readRecords(
                        backend,
                        RequestGuard.createAccess(context, backend.control().getCatalog()))));

        ScriptTokens tokens = new ScriptTokens();
        SqlEndpoint sql = new SqlEndpoint(backend.sql());
        routes.get(SqlEndpoint.EVENTS_PATH, sql::sendEvents);
        routes.post(SqlEndpoint.EVENTS_PATH, sql::sendEvents);
        routes.get("/api/script-token", context -> context.result(tokens.createToken()));
        routes.post("/api/sql", context -> {
            tokens.consumeToken(context);
            sql.executeScript(context);
        });
        routes.exception(
                QueryException.class,
                (failure, context) ->
                        context.status(getHttpStatus(failure.getState())).result(String.valueOf(failure.getMessage())));
    }

    private static HttpStatus getHttpStatus(SqlState state) {
        return switch (state) {
            case INSUFFICIENT_PRIVILEGE -> HttpStatus.FORBIDDEN;
            case TOO_MANY_CONNECTIONS -> HttpStatus.TOO_MANY_REQUESTS;
            default -> HttpStatus.BAD_REQUEST;
        };
    }

    private void sendReadiness(Context context) {
        requireLeader();
        if (HealthReport.of(backend.control()).workers().isEmpty()) {
            throw new ServiceUnavailableResponse("no worker has joined");
        }
        context.result("ready\n");
    }

    private void sendMetrics(Context context) throws IOException {
        RequestGuard.createAccess(context, backend.control().getCatalog()).checkMetrics();
        context.contentType(PrometheusTextFormatWriter.CONTENT_TYPE);
        PrometheusTextFormatWriter.create()
                .write(context.res().getOutputStream(), ClusterMetrics.collectMetrics(backend));
    }

    private void requireLeader() {
        if (!backend.control().isLeader()) {
            LeaderEntry leader = backend.control().findVerifiedLeader().orElse(null);
            String role = leader == null
                    ? "no coordinator leads yet"
                    : "this coordinator is a standby; use the leader, " + leader.nodeId();
            throw new ServiceUnavailableResponse(
                    backend.control().getStatus().explainLogOutage().orElse(role));
        }
    }

    private static ServerConnector createConnector(
            Server jetty, HttpConfiguration http, InetSocketAddress address, @Nullable Authenticator authenticator) {
        SslContextFactory.Server tls = null;
        if (authenticator != null) {
            tls = new SslContextFactory.Server();
            tls.setSslContext(authenticator.getCredentials().getTlsContext());
            // Health checks may use an address that the certificate does not name.
            http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
        }
        ServerConnector connector = new ServerConnector(jetty, tls, new HttpConnectionFactory(http));
        connector.setHost(address.getHostString());
        connector.setPort(address.getPort());
        return connector;
    }
}
