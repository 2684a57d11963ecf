package io.bullpen.session.read;

import io.bullpen.data.QueryException;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.session.value.ResultCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@code SELECT} over a time range, which fail at an evaluation error. The history precedes the first result, so after an
 * error in the first batch the replay starts again without the history that no result uses.
 */
final class RangeCursor implements ResultCursor<List<@Nullable Object>> {
    private final Replay replay;
    private final LogicalNode node;
    private final List<Expression> values;
    private ResultCursor<List<@Nullable Object>> rows;
    private boolean isFirstBatch = true;
    private boolean hasEvaluationError;
    private long unusedErrorsEndNanos = Long.MIN_VALUE;

    RangeCursor(Replay replay, LogicalNode node, List<Expression> values) throws InterruptedException {
        this.replay = replay;
        this.node = node;
        this.values = values;
        rows = openRows(node);
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        if (!isFirstBatch) {
            return rows.readBatch();
        }
        isFirstBatch = false;
        HistoryPruner pruner = new HistoryPruner(replay);
        try {
            return rows.readBatch();
        } catch (QueryException e) {
            closeAfterEvaluationError(e);
            rows = openRows(pruner.pruneHistory(node, TimeRange.ALL));
        }
        try {
            return rows.readBatch();
        } catch (QueryException e) {
            closeAfterEvaluationError(e);
            unusedErrorsEndNanos = pruner.findUnusedErrorsEnd(node, TimeRange.ALL);
            if (unusedErrorsEndNanos == Long.MIN_VALUE) {
                throw e;
            }
            rows = openRows(node);
        }
        return rows.readBatch();
    }

    /** Throws any other {@code failure}. The statement's memory limit covers the state of only one replay at a time. */
    private void closeAfterEvaluationError(QueryException failure) {
        if (!hasEvaluationError) {
            throw failure;
        }
        hasEvaluationError = false;
        rows.close();
        rows = List::of;
    }

    @Override
    public void close() {
        rows.close();
    }

    private ResultCursor<List<@Nullable Object>> openRows(LogicalNode root) throws InterruptedException {
        return replay.runPlan(TimeAnalysis.restrictInputTimes(root, TimeRange.ALL), values, null, error -> {
            if (error.timeNanos() >= unusedErrorsEndNanos) {
                hasEvaluationError = true;
                error.failStatement();
            }
        });
    }
}
