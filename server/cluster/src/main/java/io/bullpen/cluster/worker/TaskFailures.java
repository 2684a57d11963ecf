package io.bullpen.cluster.worker;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.dataflow.graph.OperatorException;
import io.bullpen.dataflow.protocol.CopyOutdatedException;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.LogException;
import io.bullpen.state.MemoryExhaustedException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the exception that has stopped a task. */
final class TaskFailures {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskFailures.class);

    private TaskFailures() {}

    /** Logs {@code failure}, and returns its report for the leader. */
    static NodeMessage.GenerationFailure describeFailure(
            TaskId task, Throwable failure, @Nullable TaskStatus lastStatus) {
        boolean permanent = failure instanceof QueryException;
        if (permanent
                || failure instanceof LogException
                || failure instanceof UncheckedIOException
                || failure instanceof CopyOutdatedException
                || failure instanceof MemoryExhaustedException) {
            LOGGER.warn("Stopped {}: {}", task, failure.getMessage());
        } else {
            LOGGER.error("Stopped {}", task, failure);
        }
        boolean explained = permanent
                || failure instanceof LogException
                || failure instanceof OperatorException
                || failure instanceof CopyOutdatedException
                || failure instanceof MemoryExhaustedException;
        return new NodeMessage.GenerationFailure(
                task.dataflowId(),
                task.generation(),
                explained ? String.valueOf(failure.getMessage()) : failure.toString(),
                permanent,
                List.of(),
                failure instanceof LogException logFailure ? logFailure.getTopic() : null,
                listCausingQueries(failure, lastStatus),
                failure instanceof MemoryExhaustedException || failure instanceof OutOfMemoryError,
                failure instanceof LogException refusal ? refusal.collectMessagesByTopic() : Map.of());
    }

    private static List<Integer> listCausingQueries(Throwable failure, @Nullable TaskStatus lastStatus) {
        return switch (failure) {
            case OperatorException operatorFailure -> operatorFailure.getQueryIds();
            case MemoryExhaustedException exhaustion
            when !exhaustion.getQueryIds().isEmpty() -> exhaustion.getQueryIds();
            case MemoryExhaustedException _, OutOfMemoryError _ ->
                Optional.ofNullable(lastStatus)
                        .map(status -> status.diagnostics().listLargestQueries(0))
                        .orElse(List.of());
            default -> List.of();
        };
    }
}
