package io.bullpen.reference;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.EvaluationError;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.QueryTree;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.reference.execution.RemovedRow;
import io.bullpen.reference.execution.RowOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one query over accepted rows in memory, on the calling thread. Instances are immutable. */
public record ReferenceExecutor(
        LogicalPlan plan, Map<String, ReferenceEntry> references, long startNanos, long watermarkNanos) {
    /** One error record. {@code partition} and {@code offset} are -1 for a window result. */
    public record RowError(long timeNanos, @Nullable String table, int partition, long offset, EvaluationError error) {}

    /**
     * The output of a query.
     *
     * @param rows all result rows, in event order
     * @param rowsByKey the same rows, by the values of the result key
     * @param errors in no defined order
     */
    public record Result(
            List<List<@Nullable Object>> rows,
            Map<List<@Nullable Object>, List<List<@Nullable Object>>> rowsByKey,
            List<RowError> errors) {}

    /** Returns an executor for which the query starts at the beginning and every result is final. */
    public static ReferenceExecutor of(LogicalPlan plan) {
        return new ReferenceExecutor(plan, Map.of(), Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public ReferenceExecutor withStart(long newStartNanos) {
        return new ReferenceExecutor(plan, references, newStartNanos, watermarkNanos);
    }

    public ReferenceExecutor withWatermark(long newWatermarkNanos) {
        return new ReferenceExecutor(plan, references, startNanos, newWatermarkNanos);
    }

    /** Adds a reference table with all its versions. */
    public ReferenceExecutor withReference(ReferenceEntry entry) {
        Map<String, ReferenceEntry> all = new HashMap<>(references);
        all.put(entry.table().name(), entry);
        return new ReferenceExecutor(plan, all, startNanos, watermarkNanos);
    }

    /** Adds a reference table that has the boxed {@code rows} at all times. */
    public ReferenceExecutor withReference(ReferenceTable table, Collection<List<@Nullable Object>> rows) {
        List<List<@Nullable String>> texts = rows.stream()
                .map(row ->
                        row.stream().map(value -> Objects.toString(value, null)).toList())
                .toList();
        return withReference(
                new ReferenceEntry(table, List.of(new ReferenceEntry.Change(Long.MIN_VALUE, true, List.of(), texts))));
    }

    /** Runs the query over boxed rows of the stream. The row at index N counts as offset N of partition 0. */
    public Result executeValues(List<List<@Nullable Object>> rows) {
        int timeIndex = plan.findStream().timeColumnIndex();
        List<EventRow> events = new ArrayList<>();
        for (List<@Nullable Object> row : rows) {
            events.add(EventRow.ofSource(
                    (Long) Objects.requireNonNull(row.get(timeIndex)), 0, events.size(), row.toArray()));
        }
        return executeRows(events);
    }

    /** Runs the query over {@code rows}, which may be in any order. */
    public Result executeRows(List<EventRow> rows) {
        return executeRows(Map.of(plan.findStream().name(), rows));
    }

    /** Runs the query over the rows of each stream, which may be in any order. */
    public Result executeRows(Map<String, List<EventRow>> rowsByStream) {
        Result result = new Result(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>());
        ReferenceQuery query = new ReferenceQuery(plan, startNanos, QueryEntry.NO_END, null);
        QueryTree tree = new QueryTree(List.of(query), references, Parallelism.CALLING_THREAD);
        Map<String, List<EventRow>> orderedRows = new HashMap<>(rowsByStream);
        orderedRows.replaceAll(
                (_, rows) -> rows.stream().sorted(EventRow.EVENT_ORDER).toList());
        collectOutput(tree.processRows(orderedRows, watermarkNanos).getFirst(), result);
        return result;
    }

    private static void collectOutput(RowOutput output, Result result) {
        for (EventRow row : output.rows()) {
            List<@Nullable Object> values = Arrays.asList(row.values());
            result.rows().add(values);
            result.rowsByKey()
                    .computeIfAbsent(row.key(), _ -> new ArrayList<>())
                    .add(values);
        }
        for (RemovedRow removed : output.removedRows()) {
            EventRow row = removed.row();
            result.errors()
                    .add(new RowError(row.timeNanos(), row.table(), row.partition(), row.offset(), removed.error()));
        }
    }
}
