package io.bullpen.session.select;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.VectorEvaluator;
import io.bullpen.sql.ComputedRows;
import io.bullpen.sql.FrameCall;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@link ComputedRows.Frames}. It holds all rows, and sorts their indexes once for each distinct {@code PARTITION BY} and {@code ORDER BY}. */
public final class FramedRows implements ResultCursor<List<@Nullable Object>> {
    /** A sorted row index, its copy during the sort, and its copy in a partition. */
    private static final int INDEX_BYTES = 3 * Integer.BYTES;

    /** The word, the high word and the mark of one result. */
    private static final int RESULT_BYTES = 2 * Long.BYTES + 1;

    private final Vector[] columns;
    private final int rowCount;
    private int nextRow;

    public FramedRows(ComputedRows.Frames frames, PlanOpener opener, LongConsumer reservation)
            throws InterruptedException {
        List<Expression> references = ColumnStore.listReferences(frames.input().columns());
        ColumnStore store = new ColumnStore(
                frames.input().columns(),
                Stream.concat(
                                references.stream(),
                                frames.calls().stream().flatMap(call -> call.listExpressions().stream()))
                        .distinct()
                        .toList(),
                opener.openPlan(frames.input()),
                new MemoryCharge(ColumnStore.MAX_MEBIBYTES, "the rows of OVER", reservation),
                INDEX_BYTES + RESULT_BYTES * frames.calls().size());
        rowCount = store.getRowCount();
        Map<FrameCall, Vector> resultsByCall = new HashMap<>();
        for (var entry : frames.calls().stream()
                .collect(Collectors.groupingBy(FrameCall::order))
                .entrySet()) {
            List<FrameEvaluator> evaluators = entry.getValue().stream()
                    .map(call -> new FrameEvaluator(call, store, reservation))
                    .toList();
            evaluatePartitions(store, entry.getKey(), evaluators);
            evaluators.forEach(evaluator -> resultsByCall.put(evaluator.getCall(), evaluator.getResults()));
        }
        columns = Stream.concat(
                        Arrays.stream(store.getVectors(references)),
                        frames.calls().stream().map(resultsByCall::get))
                .toArray(Vector[]::new);
    }

    @Override
    public List<List<@Nullable Object>> readBatch() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (long byteCount = 0; nextRow < rowCount && rows.size() < BATCH_SIZE && byteCount < BATCH_BYTES; nextRow++) {
            rows.add(VectorEvaluator.readRow(columns, nextRow));
            byteCount += MemoryCharge.estimateBytes(rows.getLast());
        }
        return rows;
    }

    private static void evaluatePartitions(ColumnStore store, FrameCall.Order order, List<FrameEvaluator> evaluators)
            throws InterruptedException {
        List<SortKey> partitionKeys =
                order.partitionKeys().stream().map(SortKey::ofAscending).toList();
        int[] rows = store.sortRows(
                Stream.concat(partitionKeys.stream(), order.sortKeys().stream()).toList());
        IntComparator partitions = store.createComparator(partitionKeys);
        for (int start = 0, end = 1; start < rows.length; end++) {
            if (end == rows.length || partitions.compare(rows[start], rows[end]) != 0) {
                for (FrameEvaluator evaluator : evaluators) {
                    evaluator.evaluatePartition(Arrays.copyOfRange(rows, start, end));
                }
                start = end;
            }
        }
    }
}
