package io.bullpen.session.inspect;

import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.session.read.Replay;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The past results in which a proposed definition differs from the running one. It merges a replay of each by event time. */
public final class ResultDifferences implements ResultCursor<List<@Nullable Object>> {
    public static final List<Column> COLUMNS = List.of(
            new Column("difference", SqlType.VARCHAR, false),
            ResultCondition.TIME_COLUMN,
            new Column("changed_columns", SqlType.VARCHAR, true),
            new Column("running_row", SqlType.VARCHAR, true),
            new Column("proposed_row", SqlType.VARCHAR, true));

    private final List<String> commonNames;
    private final ComparedQuery running;
    private final ComparedQuery proposed;
    private final Consumer<String> notices;
    private final Queue<Difference> differences = new ArrayDeque<>();
    private long equalCount;
    private boolean finished;

    private record Difference(
            long timeNanos,
            @Nullable List<@Nullable Object> oldRow,
            @Nullable List<@Nullable Object> newRow) {}

    /** Both definitions count their rows from the start that a replacement would have. */
    public ResultDifferences(
            Replay replay,
            QueryLineage query,
            LogicalPlan proposedPlan,
            ResultCondition condition,
            Consumer<String> notices)
            throws InterruptedException {
        this.notices = notices;
        LogicalPlan runningPlan = query.getLastWriter().query().plan();
        replay.requireVersions(query, condition.selectResults(runningPlan));
        commonNames =
                findCommonNames(ComparedQuery.listNames(runningPlan), ComparedQuery.listNames(proposedPlan), notices);
        running = new ComparedQuery(replay, query.getOrigin(), runningPlan, condition, commonNames);
        try {
            proposed = new ComparedQuery(replay, query.getOrigin(), proposedPlan, condition, commonNames);
        } catch (InterruptedException | RuntimeException e) {
            running.close();
            throw e;
        }
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (differences.isEmpty() && !finished) {
            long timeNanos = Math.min(running.peekTimeNanos(), proposed.peekTimeNanos());
            finished = timeNanos == Long.MAX_VALUE;
            if (finished) {
                notices.accept("results that are equal: " + equalCount);
            } else {
                compareRows(timeNanos);
            }
        }
        List<List<@Nullable Object>> batch = new ArrayList<>();
        while (!differences.isEmpty() && batch.size() < BATCH_SIZE) {
            batch.add(describeDifference(differences.remove()));
        }
        return batch;
    }

    @Override
    public void close() {
        running.close();
        proposed.close();
    }

    private static List<String> findCommonNames(
            List<String> oldNames, List<String> newNames, Consumer<String> notices) {
        List<String> common = oldNames.stream().filter(newNames::contains).toList();
        if (common.isEmpty()) {
            throw new QueryException(
                    SqlState.UNDEFINED_COLUMN,
                    "the definitions have no column name in common; name the columns to compare with AS");
        }
        List<String> others = Stream.concat(oldNames.stream(), newNames.stream())
                .filter(name -> !common.contains(name))
                .toList();
        if (!others.isEmpty()) {
            notices.accept("columns that only one definition has are not compared: " + String.join(", ", others));
        }
        return common;
    }

    private void compareRows(long timeNanos) throws InterruptedException {
        List<List<@Nullable Object>> oldRows = running.takeRows(timeNanos);
        List<List<@Nullable Object>> newRows = proposed.takeRows(timeNanos);
        removePairs(oldRows, newRows, ComparedQuery::getCommonValues, (_, _) -> equalCount++);
        removePairs(
                oldRows,
                newRows,
                ComparedQuery::getKey,
                (oldRow, newRow) -> differences.add(new Difference(timeNanos, oldRow, newRow)));
        oldRows.forEach(row -> differences.add(new Difference(timeNanos, row, null)));
        newRows.forEach(row -> differences.add(new Difference(timeNanos, null, row)));
    }

    /** Moves each pair of an old and a new row with equal {@code identity} from the lists to {@code pairs}. */
    private void removePairs(
            List<List<@Nullable Object>> oldRows,
            List<List<@Nullable Object>> newRows,
            BiFunction<ComparedQuery, List<@Nullable Object>, Object> identity,
            BiConsumer<List<@Nullable Object>, List<@Nullable Object>> pairs) {
        Map<Object, Queue<List<@Nullable Object>>> unpaired = new LinkedHashMap<>();
        oldRows.forEach(row -> unpaired.computeIfAbsent(identity.apply(running, row), _ -> new ArrayDeque<>(1))
                .add(row));
        List<List<@Nullable Object>> candidates = List.copyOf(newRows);
        oldRows.clear();
        newRows.clear();
        for (List<@Nullable Object> row : candidates) {
            Queue<List<@Nullable Object>> matches = unpaired.get(identity.apply(proposed, row));
            if (matches == null || matches.isEmpty()) {
                newRows.add(row);
            } else {
                pairs.accept(matches.remove(), row);
            }
        }
        unpaired.values().forEach(oldRows::addAll);
    }

    private List<@Nullable Object> describeDifference(Difference difference) {
        List<@Nullable Object> oldRow = difference.oldRow();
        List<@Nullable Object> newRow = difference.newRow();
        return Arrays.<@Nullable Object>asList(
                oldRow == null ? "added" : newRow == null ? "removed" : "changed",
                difference.timeNanos(),
                oldRow == null || newRow == null
                        ? null
                        : formatChangedColumns(running.getCommonValues(oldRow), proposed.getCommonValues(newRow)),
                running.formatRow(oldRow),
                proposed.formatRow(newRow));
    }

    private String formatChangedColumns(List<@Nullable Object> oldValues, List<@Nullable Object> newValues) {
        return IntStream.range(0, commonNames.size())
                .filter(index -> !Objects.equals(oldValues.get(index), newValues.get(index)))
                .mapToObj(commonNames::get)
                .collect(Collectors.joining(", "));
    }
}
