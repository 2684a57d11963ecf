package io.bullpen.session.inspect;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.session.read.KeyPushdown;
import io.bullpen.session.read.Replay;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.ValueText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One side of a comparison, which yields its selected results one event time after another. */
final class ComparedQuery implements AutoCloseable {
    private static final int MAX_PEER_MEBIBYTES = 24;

    private final List<Column> columns;
    private final List<Integer> commonIndexes;
    private final ResultCursor<List<@Nullable Object>> cursor;
    private final Queue<List<@Nullable Object>> pendingRows = new ArrayDeque<>();

    ComparedQuery(
            Replay replay, QueryEntry origin, LogicalPlan plan, ResultCondition condition, List<String> commonNames)
            throws InterruptedException {
        columns = plan.columns();
        commonIndexes = commonNames.stream().map(listNames(plan)::indexOf).toList();
        List<Probe> probes = Probe.listProbes(
                condition.selectResults(plan), base -> Probe.of(base, base, KeyPushdown.listKeys(base)));
        Collection<Expression> resultKey =
                probes.size() == 1 ? probes.getFirst().values().values() : List.of();
        cursor = replay.openRows(
                probes.getFirst().node(),
                Probe.concatenate(NamedExpression.toReferences(plan.root().columns()), resultKey),
                origin);
    }

    static List<String> listNames(LogicalPlan plan) {
        return plan.columns().stream().map(Column::name).toList();
    }

    /** Returns the event time of the next result, or {@code Long.MAX_VALUE} after the last. */
    long peekTimeNanos() throws InterruptedException {
        if (pendingRows.isEmpty()) {
            pendingRows.addAll(cursor.readBatch());
        }
        return pendingRows.isEmpty()
                ? Long.MAX_VALUE
                : (Long) Objects.requireNonNull(pendingRows.element().getLast());
    }

    List<List<@Nullable Object>> takeRows(long timeNanos) throws InterruptedException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long byteCount = 0;
        while (peekTimeNanos() == timeNanos) {
            rows.add(pendingRows.remove());
            byteCount += MemoryCharge.estimateBytes(rows.getLast());
            if (byteCount > MAX_PEER_MEBIBYTES << 20) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the results at %s need more than %d MiB; add a condition on their key"
                                .formatted(ValueText.formatTimestamp(timeNanos), MAX_PEER_MEBIBYTES));
            }
        }
        return rows;
    }

    List<@Nullable Object> getKey(List<@Nullable Object> row) {
        return RowValues.normalizeValues(row.subList(columns.size(), row.size() - 1));
    }

    /** Returns the values of the columns that both sides have. */
    List<@Nullable Object> getCommonValues(List<@Nullable Object> row) {
        List<@Nullable Object> values = new ArrayList<>();
        commonIndexes.forEach(index -> values.add(row.get(index)));
        return RowValues.normalizeValues(values);
    }

    @Nullable
    String formatRow(@Nullable List<@Nullable Object> row) {
        return row == null ? null : RowValues.formatJson(columns, row);
    }

    @Override
    public void close() {
        cursor.close();
    }
}
