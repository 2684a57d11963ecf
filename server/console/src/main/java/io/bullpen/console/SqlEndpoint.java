package io.bullpen.console;

import io.bullpen.data.ByteSlice;
import io.bullpen.session.SqlService;
import io.javalin.http.Context;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;

/** Runs the SQL script in a request's body, and streams one JSON object per line until the script ends. */
final class SqlEndpoint {
    /** Each script occupies a server thread, and health checks must still find one. */
    private static final int MAX_SCRIPT_COUNT = 64;

    private static final long AUTHORIZATION_INTERVAL_MILLIS = 250;
    private static final long UNAUTHORIZED_IDLE_TIMEOUT_MILLIS = 750;
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(500);

    private final SqlService service;
    private final Semaphore permits = new Semaphore(MAX_SCRIPT_COUNT);

    SqlEndpoint(SqlService service) {
        this.service = service;
    }

    void executeScript(Context context) throws IOException, InterruptedException {
        // The session is opened first, because the client can delay the body until its password has changed.
        try (ScriptResponse response = new ScriptResponse(
                service, RequestGuard.getUser(context), context.res().getOutputStream())) {
            // The session has adopted the current password, which must be the one that the client has proved.
            RequestGuard.checkPasswordUnchanged(context);
            EndPoint socket = ServletContextRequest.getServletContextRequest(context.req())
                    .getConnectionMetaData()
                    .getConnection()
                    .getEndPoint();
            // This thread blocks while the client does not read, so another one must check.
            Future<?> authorizationCheck = ForkJoinPool.commonPool()
                    .scheduleWithFixedDelay(
                            () -> endIfUnauthorized(response, socket),
                            0,
                            AUTHORIZATION_INTERVAL_MILLIS,
                            TimeUnit.MILLISECONDS);
            try {
                streamResponse(context, context.body(), response);
            } finally {
                authorizationCheck.cancel(false);
            }
        }
    }

    private static void endIfUnauthorized(ScriptResponse response, EndPoint socket) {
        if (response.cancelIfUnauthorized()) {
            socket.setIdleTimeout(UNAUTHORIZED_IDLE_TIMEOUT_MILLIS);
        }
    }

    private void streamResponse(Context context, String sql, ScriptResponse response) throws InterruptedException {
        if (!permits.tryAcquire()) {
            throw new TooManyRequestsResponse(
                    "%d scripts are running; stop one, or use a PostgreSQL client".formatted(MAX_SCRIPT_COUNT));
        }
        context.contentType("application/x-ndjson");

        Thread script = Thread.startVirtualThread(() -> response.runScript(sql));
        try {
            // Only a write detects that the client of an idle subscription has disconnected.
            while (response.isConnected() && !script.join(KEEPALIVE_INTERVAL)) {
                response.writeLine(ByteSlice.EMPTY);
            }
        } finally {
            permits.release();
            response.cancelScript();
            script.join();
        }
    }
}
