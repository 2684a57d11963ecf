package io.bullpen.session.select;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.VectorEvaluator;
import io.bullpen.sql.ComputedRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@link ComputedRows.Join}. It holds the right rows in the order of their keys, and searches them for each left row. */
public final class JoinedRows implements ResultCursor<List<@Nullable Object>> {
    /** A sorted row index, and its copy during the sort. */
    private static final int INDEX_BYTES = 2 * Integer.BYTES;

    private final ComputedRows.Join join;
    private final ColumnStore right;
    private final Vector[] rightColumns;
    private final Vector[] rightKeys;
    private final int[] sortedRows;
    private final BitSet matchedRightRows = new BitSet();
    private final VectorEvaluator leftKeys;
    private final @Nullable VectorEvaluator condition;
    private final ResultCursor<List<@Nullable Object>> left;
    private final Deque<Probe> probes = new ArrayDeque<>();
    private boolean hasLeftEnded;
    private int nextRightRow;

    /** A left row, and the part of {@link #sortedRows} with which it has yet to be paired. */
    private static final class Probe {
        final List<@Nullable Object> row;
        final int end;
        int next;
        boolean matched;

        Probe(List<@Nullable Object> row, int start, int end) {
            this.row = row;
            this.next = start;
            this.end = end;
        }
    }

    /** {@code rightRow} is -1 after the last pair of {@code probe}. */
    private record Pair(Probe probe, int rightRow, List<@Nullable Object> values) {}

    public JoinedRows(ComputedRows.Join join, PlanOpener opener, LongConsumer reservation) throws InterruptedException {
        this.join = join;
        ComputedRows.Join.AsOf asOf = join.asOf();
        List<Expression> sortValues = Stream.concat(
                        join.rightKeys().stream(), Stream.ofNullable(asOf).map(ComputedRows.Join.AsOf::rightTime))
                .toList();
        List<Expression> references = ColumnStore.listReferences(join.right().columns());
        right = new ColumnStore(
                join.right().columns(),
                Stream.concat(references.stream(), sortValues.stream())
                        .distinct()
                        .toList(),
                opener.openPlan(join.right()),
                new MemoryCharge(ColumnStore.MAX_MEBIBYTES, "the rows on the right side of a join", reservation),
                INDEX_BYTES);
        if (join.kind() == ComputedRows.Join.Kind.SCALAR && right.getRowCount() > 1) {
            throw new QueryException(
                    SqlState.CARDINALITY_VIOLATION,
                    "a subquery that stands for a value has %d rows; aggregate them, or add LIMIT 1"
                            .formatted(right.getRowCount()));
        }
        rightColumns = right.getVectors(references);
        rightKeys = right.getVectors(sortValues);
        // A NULL key equals no other.
        sortedRows = Arrays.stream(right.sortRows(
                        sortValues.stream().map(SortKey::ofAscending).toList()))
                .filter(row -> !hasNull(rightKeys, row))
                .toArray();
        leftKeys = new VectorEvaluator(
                join.left().columns(),
                Stream.concat(join.leftKeys().stream(), Stream.ofNullable(asOf).map(ComputedRows.Join.AsOf::leftTime))
                        .toList());
        condition =
                join.condition() == null ? null : new VectorEvaluator(join.listColumns(), List.of(join.condition()));
        left = opener.openPlan(join.left());
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (rows.isEmpty() && !hasLeftEnded) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            if (probes.isEmpty()) {
                addProbes(left.readBatch());
            }
            addResults(takePairs(), rows);
            ResultCursor.yieldThread();
        }
        for (;
                hasLeftEnded
                        && join.kind().keepsRightRows()
                        && nextRightRow < right.getRowCount()
                        && rows.size() < BATCH_SIZE;
                nextRightRow++) {
            if (!matchedRightRows.get(nextRightRow)) {
                rows.add(combineRows(Collections.nCopies(join.left().columns().size(), null), nextRightRow));
            }
        }
        return rows;
    }

    @Override
    public void close() {
        left.close();
    }

    private void addProbes(List<List<@Nullable Object>> rows) {
        hasLeftEnded = rows.isEmpty();
        Iterator<List<@Nullable Object>> remaining = rows.iterator();
        leftKeys.evaluateRows(new ResultTable(join.left().columns(), rows), (keys, rowCount) -> {
            for (int row = 0; row < rowCount; row++) {
                probes.add(
                        hasNull(keys, row)
                                ? new Probe(remaining.next(), 0, 0)
                                : createProbe(remaining.next(), keys, row));
            }
        });
    }

    private Probe createProbe(List<@Nullable Object> values, Vector[] keys, int row) {
        int start = countLowerRows(keys, row, join.leftKeys().size(), /* includesEqual= */ false);
        ComputedRows.Join.AsOf asOf = join.asOf();
        int end = countLowerRows(keys, row, keys.length, /* includesEqual= */ asOf == null || !asOf.strict());
        return new Probe(values, asOf == null ? start : Math.max(start, end - 1), end);
    }

    /** Counts the sorted rows whose first {@code keyCount} keys are below those of {@code row}. */
    private int countLowerRows(Vector[] keys, int row, int keyCount, boolean includesEqual) {
        int low = 0;
        for (int high = sortedRows.length; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = 0;
            for (int index = 0; order == 0 && index < keyCount; index++) {
                order = compareKeys(rightKeys[index], sortedRows[middle], keys[index], row);
            }
            if (order < 0 || (order == 0 && includesEqual)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** An integer can be compared with a decimal, which only the first operand's kind would otherwise decide. */
    private static int compareKeys(Vector first, int firstRow, Vector second, int secondRow) {
        return second.getType().kind() == TypeKind.DECIMAL
                ? -VectorRows.compareValues(second, secondRow, first, firstRow)
                : VectorRows.compareValues(first, firstRow, second, secondRow);
    }

    private List<Pair> takePairs() {
        List<Pair> pairs = new ArrayList<>();
        for (long byteCount = 0; !probes.isEmpty() && pairs.size() < BATCH_SIZE && byteCount < BATCH_BYTES; ) {
            Probe probe = probes.element();
            if (probe.next < probe.end) {
                int rightRow = sortedRows[probe.next++];
                pairs.add(new Pair(probe, rightRow, combineRows(probe.row, rightRow)));
                byteCount += MemoryCharge.estimateBytes(pairs.getLast().values());
            } else {
                pairs.add(new Pair(probes.remove(), -1, probe.row));
            }
        }
        return pairs;
    }

    private void addResults(List<Pair> pairs, List<List<@Nullable Object>> results) {
        List<Boolean> outcomes = new ArrayList<>();
        if (condition != null) {
            var candidates = pairs.stream()
                    .filter(pair -> pair.rightRow() >= 0)
                    .map(Pair::values)
                    .toList();
            condition.evaluateRows(
                    new ResultTable(join.listColumns(), candidates),
                    (values, rowCount) -> IntStream.range(0, rowCount)
                            .forEach(row -> outcomes.add(Objects.equals(values[0].getObject(row), true))));
        }
        int candidateIndex = 0;
        for (Pair pair : pairs) {
            if (pair.rightRow() < 0) {
                if (!pair.probe().matched && join.kind().keepsLeftRows()) {
                    results.add(combineRows(pair.values(), -1));
                }
            } else if (condition == null || outcomes.get(candidateIndex++)) {
                pair.probe().matched = true;
                matchedRightRows.set(pair.rightRow());
                results.add(pair.values());
            }
        }
    }

    /** The right columns are NULL if {@code rightRow} is -1. */
    private List<@Nullable Object> combineRows(List<@Nullable Object> leftValues, int rightRow) {
        List<@Nullable Object> values = new ArrayList<>(leftValues.size() + rightColumns.length);
        values.addAll(leftValues);
        for (Vector column : rightColumns) {
            values.add(rightRow < 0 ? null : column.getObject(rightRow));
        }
        return values;
    }

    private static boolean hasNull(Vector[] keys, int row) {
        return Arrays.stream(keys).anyMatch(key -> key.getMark(row) != Vector.PRESENT);
    }
}
