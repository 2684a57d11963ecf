package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Lets the thread of a session wait for the coordinator and the log. */
final class StatementFutures {
    private StatementFutures() {}

    /** Returns the result of {@code future}, or throws its failure as an error for the user. */
    static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw switch (Objects.requireNonNull(e.getCause())) {
                case QueryException error -> error;
                case LogException failure ->
                    new QueryException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "a Kafka request failed: " + failure.getMessage());
                default -> new IllegalStateException(e.getCause());
            };
        }
    }
}
