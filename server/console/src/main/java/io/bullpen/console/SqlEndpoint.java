package io.bullpen.console;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.SqlService;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.TooManyRequestsResponse;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;

/** Runs SQL for HTTP clients, and streams the messages of a {@link ScriptResponse} until it ends. */
final class SqlEndpoint {
    static final String EVENTS_PATH = "/api/subscribe";

    /** Each script occupies a server thread, and health checks must still find one. */
    private static final int MAX_SCRIPT_COUNT = 64;

    /** A subscriber occupies no server thread, but the buffers of its connection. */
    private static final int MAX_SUBSCRIBER_COUNT =
            Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1_000, 100_000);

    private static final long AUTHORIZATION_INTERVAL_MILLIS = 250;
    private static final long UNAUTHORIZED_IDLE_TIMEOUT_MILLIS = 750;
    private static final Duration SCRIPT_KEEPALIVE_INTERVAL = Duration.ofMillis(500);
    private static final Duration EVENT_KEEPALIVE_INTERVAL = Duration.ofSeconds(5);

    private final SqlService service;
    private final Semaphore scriptPermits = new Semaphore(MAX_SCRIPT_COUNT);
    private final Semaphore subscriberPermits = new Semaphore(MAX_SUBSCRIBER_COUNT);

    SqlEndpoint(SqlService service) {
        this.service = service;
    }

    /** Runs the script in the request's body, and sends one JSON object per line. */
    void executeScript(Context context) throws IOException, InterruptedException {
        // The session is opened first, because the client can delay the body until its password has changed.
        try (Request request = new Request(context, /* sendsEvents= */ false)) {
            String sql = context.body();
            acquirePermit(
                    scriptPermits,
                    "%d scripts are running; stop one, or use a PostgreSQL client".formatted(MAX_SCRIPT_COUNT));
            context.contentType("application/x-ndjson");
            request.streamResponse(sql, SCRIPT_KEEPALIVE_INTERVAL, scriptPermits);
        }
    }

    /** Runs the {@code SUBSCRIBE} in the parameter {@code sql} or in the body of a POST, and sends server-sent events. A standby answers itself. */
    void sendEvents(Context context) throws IOException {
        String sql = resolveSubscription(context);
        Request request = new Request(context, /* sendsEvents= */ true);
        try {
            acquirePermit(
                    subscriberPermits,
                    "the coordinator has %d subscribers over HTTP; add a coordinator or heap"
                            .formatted(MAX_SUBSCRIBER_COUNT));
        } catch (TooManyRequestsResponse refusal) {
            request.close();
            throw refusal;
        }
        context.contentType("text/event-stream");
        context.future(() -> CompletableFuture.runAsync(
                () -> {
                    try (request) {
                        request.streamResponse(sql, EVENT_KEEPALIVE_INTERVAL, subscriberPermits);
                    } catch (InterruptedException _) {
                        Thread.currentThread().interrupt();
                    }
                },
                Thread::startVirtualThread));
    }

    /** A browser that reconnects repeats the URL, and names the last position in a header. */
    private static String resolveSubscription(Context context) {
        String sql = context.method().equals(HandlerType.POST)
                ? context.body()
                : Objects.requireNonNullElse(context.queryParam("sql"), "");
        if (sql.isBlank()
                || !(StatementParser.parseStatement(SqlText.of(sql)) instanceof Statement.Subscribe subscribe)
                || SqlScript.splitStatements(sql).size() != 1) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE, "the parameter sql must be one SUBSCRIBE statement");
        }
        String position = context.header("Last-Event-ID");
        return position == null ? sql : subscribe.formatWithoutStart() + " FROM " + SqlScript.quoteString(position);
    }

    private static void acquirePermit(Semaphore permits, String refusal) {
        if (!permits.tryAcquire()) {
            throw new TooManyRequestsResponse(refusal);
        }
    }

    /** The session of one request, which ends when its user loses the authorization. */
    private final class Request implements AutoCloseable {
        private final ScriptResponse response;
        private final Future<?> authorizationCheck;

        Request(Context context, boolean sendsEvents) throws IOException {
            response = new ScriptResponse(
                    service, RequestGuard.getUser(context), context.res().getOutputStream(), sendsEvents);
            // The session has adopted the current password, which must be the one that the client has proved.
            try {
                RequestGuard.checkPasswordUnchanged(context);
            } catch (UnauthorizedResponse refusal) {
                response.close();
                throw refusal;
            }
            EndPoint socket = ServletContextRequest.getServletContextRequest(context.req())
                    .getConnectionMetaData()
                    .getConnection()
                    .getEndPoint();
            // The request's thread blocks while the client does not read, so another one must check.
            authorizationCheck = ForkJoinPool.commonPool()
                    .scheduleWithFixedDelay(
                            () -> endIfUnauthorized(socket), 0, AUTHORIZATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }

        /** Releases one of {@code permits} when it ends. */
        void streamResponse(String sql, Duration keepaliveInterval, Semaphore permits) throws InterruptedException {
            Thread script = Thread.startVirtualThread(() -> response.runScript(sql));
            try {
                // Only a write detects that the client of an idle subscription has disconnected.
                while (response.isConnected() && !script.join(keepaliveInterval)) {
                    response.writeKeepalive();
                }
            } finally {
                permits.release();
                response.cancelScript();
                script.join();
            }
        }

        @Override
        public void close() {
            authorizationCheck.cancel(false);
            response.close();
        }

        private void endIfUnauthorized(EndPoint socket) {
            if (response.cancelIfUnauthorized()) {
                socket.setIdleTimeout(UNAUTHORIZED_IDLE_TIMEOUT_MILLIS);
            }
        }
    }
}
