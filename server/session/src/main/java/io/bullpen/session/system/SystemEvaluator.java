package io.bullpen.session.system;

import com.sun.management.ThreadMXBean;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ResultTable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.h2.api.ErrorCode;
import org.h2.jdbc.JdbcException;

/**
 * Limits the concurrency, time and memory of the H2 queries of a coordinator. H2 has no memory limit, so each query runs
 * on a platform thread, whose allocations the JVM counts, and the session's thread cancels it.
 */
final class SystemEvaluator {
    private static final int MAX_CONCURRENT_QUERIES = 2;
    private static final int MAX_ALLOCATED_MEBIBYTES = 128;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_QUERIES, true);

    ResultTable evaluateQuery(SystemDatabase database, SystemDatabase.Output output) throws InterruptedException {
        AtomicLong allocationLimit = new AtomicLong(Long.MAX_VALUE);
        FutureTask<ResultTable> task = new FutureTask<>(() -> {
            try {
                return database.runQuery(
                        output,
                        () -> allocationLimit.set(
                                THREADS.getCurrentThreadAllocatedBytes() + ((long) MAX_ALLOCATED_MEBIBYTES << 20)));
            } finally {
                permits.release();
            }
        });
        permits.acquire();
        Thread thread = Thread.ofPlatform().daemon().name("system-query").start(task);
        long startNanos = System.nanoTime();
        try {
            while (!thread.join(POLL_INTERVAL)) {
                if (THREADS.getThreadAllocatedBytes(thread.threadId()) > allocationLimit.get()
                        || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                    throw new QueryException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the query of system tables needs more than %d MiB or %d s; add a filter or a join condition"
                                    .formatted(MAX_ALLOCATED_MEBIBYTES, TIMEOUT.toSeconds()));
                }
            }
            return task.get();
        } catch (ExecutionException e) {
            throw translateFailure(Objects.requireNonNull(e.getCause()));
        } finally {
            if (thread.isAlive()) {
                Thread.startVirtualThread(() -> cancelUntilFinished(database, thread));
            }
        }
    }

    /** Repeats the request, because H2 ignores one that precedes the execution. */
    private static void cancelUntilFinished(SystemDatabase database, Thread thread) {
        while (thread.isAlive()) {
            thread.interrupt();
            database.cancelQuery();
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static RuntimeException translateFailure(Throwable failure) {
        if (failure instanceof StackOverflowError) {
            return new QueryException(SqlState.PROGRAM_LIMIT_EXCEEDED, "query is nested too deeply; flatten it");
        }
        if (failure.getCause() instanceof QueryException functionError) {
            return functionError;
        }
        if (!(failure instanceof JdbcException error)) {
            return new IllegalStateException(failure);
        }
        SqlState state = switch (error.getErrorCode()) {
            case ErrorCode.COLUMN_NOT_FOUND_1 -> SqlState.UNDEFINED_COLUMN;
            case ErrorCode.TABLE_OR_VIEW_NOT_FOUND_1,
                    ErrorCode.TABLE_OR_VIEW_NOT_FOUND_DATABASE_EMPTY_1,
                    ErrorCode.TABLE_OR_VIEW_NOT_FOUND_WITH_CANDIDATES_2 -> SqlState.UNDEFINED_TABLE;
            case ErrorCode.SYNTAX_ERROR_1, ErrorCode.SYNTAX_ERROR_2 -> SqlState.SYNTAX_ERROR;
            default -> SqlState.FEATURE_NOT_SUPPORTED;
        };
        return new QueryException(state, "the query of system tables failed: " + error.getOriginalMessage());
    }
}
