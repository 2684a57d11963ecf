package io.bullpen.session.group;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.VectorEvaluator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The results of an aggregation without a window. It reads all of its input at the first batch. */
public final class GroupResults implements ResultCursor<List<@Nullable Object>> {
    private static final int MAX_MEBIBYTES = 256;

    private final GroupTable groups;
    private final MemoryCharge memory;
    private final ResultCursor<Consumer<GroupTable>> parts;
    private boolean hasAllParts;
    private int nextGroup;

    private GroupResults(WindowAggregateNode node, ResultCursor<Consumer<GroupTable>> parts, LongConsumer reservation) {
        this.parts = parts;
        groups = new GroupTable(node);
        memory = new MemoryCharge(MAX_MEBIBYTES, "the groups", reservation);
    }

    /** Groups {@code rows}, which it owns, in their order. */
    public static GroupResults ofRows(
            WindowAggregateNode node,
            List<Column> columns,
            ResultCursor<List<@Nullable Object>> rows,
            LongConsumer reservation) {
        VectorEvaluator evaluator = new VectorEvaluator(columns, GroupTable.listInputs(node));
        AtomicLong rowCounter = new AtomicLong();
        return new GroupResults(
                node,
                rows.mapBatches(batch -> List.of(groups ->
                        evaluator.evaluateRows(new ResultTable(columns, batch), (inputs, rowCount) -> {
                            long[] indexes = LongStream.range(rowCounter.get(), rowCounter.addAndGet(rowCount))
                                    .toArray();
                            groups.addRows(inputs, rowCount, indexes, indexes);
                        }))),
                reservation);
    }

    /** Merges the results of {@link GroupTable#writePartial} in {@code partials}, which it owns. */
    public static GroupResults ofPartials(
            WindowAggregateNode node, ResultCursor<ByteSlice> partials, LongConsumer reservation) {
        return new GroupResults(
                node,
                partials.mapBatches(batch -> batch.stream()
                        .<Consumer<GroupTable>>map(partial -> groups -> groups.addPartial(new ByteReader(partial)))
                        .toList()),
                reservation);
    }

    public static List<Column> listColumns(WindowAggregateNode node) {
        return Stream.concat(
                        node.keys().stream().map(NamedExpression::toReference),
                        node.calls().stream().map(AggregateCall::toReference))
                .map(column -> new Column(column.name(), column.type(), true))
                .toList();
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (!hasAllParts) {
            List<Consumer<GroupTable>> batch = parts.readBatch();
            hasAllParts = batch.isEmpty();
            for (Consumer<GroupTable> part : batch) {
                part.accept(groups);
                memory.setBytes(groups.getRetainedBytes());
            }
        }
        List<List<@Nullable Object>> rows = nextGroup < groups.getGroupCount() ? groups.readRows(nextGroup) : List.of();
        nextGroup += rows.size();
        return rows;
    }

    @Override
    public void close() {
        parts.close();
    }
}
