package io.bullpen.console;

import io.bullpen.data.ByteSlice;
import io.bullpen.session.SqlService;
import io.javalin.http.Context;
import io.javalin.http.TooManyRequestsResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Runs the SQL script in a request's body, and streams one JSON object per line until the script ends. */
final class SqlEndpoint {
    /** Each script occupies a server thread, and health checks must still find one. */
    private static final int MAX_SCRIPT_COUNT = 64;

    private static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(500);

    private final SqlService service;
    private final Semaphore permits = new Semaphore(MAX_SCRIPT_COUNT);

    SqlEndpoint(SqlService service) {
        this.service = service;
    }

    void executeScript(Context context) throws IOException, InterruptedException {
        String sql = context.body();
        String user = RequestGuard.getUser(context);
        OutputStream output = context.res().getOutputStream();
        if (!permits.tryAcquire()) {
            throw new TooManyRequestsResponse(
                    "%d scripts are running; stop one, or use a PostgreSQL client".formatted(MAX_SCRIPT_COUNT));
        }
        context.contentType("application/x-ndjson");
        ScriptResponse response = new ScriptResponse(output);
        Thread script = Thread.startVirtualThread(() -> response.runScript(service, user, sql));
        try {
            // Only a write detects that the client of an idle subscription has disconnected.
            while (response.isConnected() && !script.join(KEEPALIVE_INTERVAL)) {
                response.writeLine(ByteSlice.EMPTY);
            }
        } finally {
            permits.release();
            script.interrupt();
            script.join();
        }
    }
}
