package io.bullpen.session.system;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link SystemDatabase} in a child process, which stays for later queries. H2 has no memory limit and cannot be canceled
 * while it compiles a query, so only a heap of its own protects the coordinator.
 */
final class SystemEvaluator {
    private static final int HEAP_MEBIBYTES = 96;
    private static final int MAX_RESULT_MEBIBYTES = 16;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final ObjectInputFilter RESPONSE_FILTER = ObjectInputFilter.Config.createFilter(
            "maxbytes=%d;java.lang.*;java.util.*;io.bullpen.**;!*".formatted(MAX_RESULT_MEBIBYTES << 20));

    /** The most recently used comes first, so the second process starts only for concurrent queries. */
    private static final BlockingDeque<SystemEvaluator> IDLE_EVALUATORS =
            new LinkedBlockingDeque<>(List.of(new SystemEvaluator(), new SystemEvaluator()));

    private @Nullable Process process;

    private SystemEvaluator() {}

    static SystemDatabase.Rows evaluateQuery(SystemDatabase.Request request) throws InterruptedException {
        SystemEvaluator evaluator = IDLE_EVALUATORS.takeFirst();
        try {
            return switch (evaluator.callProcess(request)) {
                case SystemDatabase.Rows rows -> rows;
                case SystemDatabase.Failure failure -> throw new QueryException(failure.state(), failure.message());
            };
        } finally {
            IDLE_EVALUATORS.addFirst(evaluator);
        }
    }

    private SystemDatabase.Response callProcess(SystemDatabase.Request request) throws InterruptedException {
        Process child = process != null && process.isAlive() ? process : startProcess();
        process = null;
        FutureTask<SystemDatabase.Response> call = new FutureTask<>(() -> {
            SystemDatabase.writeMessage(child.getOutputStream(), request);
            ObjectInputStream input = new ObjectInputStream(child.getInputStream());
            input.setObjectInputFilter(RESPONSE_FILTER);
            return (SystemDatabase.Response) input.readObject();
        });
        Thread.ofPlatform().daemon().name("system-query").start(call);
        try {
            SystemDatabase.Response response = call.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            process = child;
            return response;
        } catch (ExecutionException | TimeoutException _) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the query of system tables needs more than %d MiB or %d s, or its result more than %d MiB; add a filter or a join condition"
                            .formatted(HEAP_MEBIBYTES, TIMEOUT.toSeconds(), MAX_RESULT_MEBIBYTES));
        } finally {
            if (process == null) {
                child.destroyForcibly();
            }
        }
    }

    private static Process startProcess() {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP_MEBIBYTES + "m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+ExitOnOutOfMemoryError",
                        // The standard output carries the responses.
                        "-Xlog:disable",
                        SystemDatabase.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            return builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
