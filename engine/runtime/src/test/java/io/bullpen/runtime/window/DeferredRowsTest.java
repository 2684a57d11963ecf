package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StateTransfers;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.StateStore;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several windows with many keys over one scope, each behind a filter of its own. */
class DeferredRowsTest extends WindowFixture {
    private static final long PANE_NANOS = 1_000;
    private static final ColumnReference LOT = new ColumnReference("lot", SqlType.INT);
    private static final List<Window> WINDOWS = List.of(
            new Window(Window.Kind.TUMBLE, PANE_NANOS, PANE_NANOS, 0),
            new Window(Window.Kind.HOP, 2 * PANE_NANOS, PANE_NANOS, 0),
            new Window(Window.Kind.CUMULATE, 2 * PANE_NANOS, PANE_NANOS, 0));

    private final Map<Expression, Vector> inputs = new HashMap<>();
    private final ExpressionScope scope = new ExpressionScope(column -> {
        Vector vector = inputs.computeIfAbsent(column, _ -> new Vector(column.type()));
        return () -> vector;
    });
    private final StateStore store = StateStore.createUnlimited();
    private final StoredKeys keys = new StoredKeys(store.createSpace(), List.of(QUANTITY.type()));
    private final List<Query> queries = new ArrayList<>();
    private final List<Map<String, Object>> rows = new ArrayList<>();
    private List<Map<String, Object>> batch = List.of();
    private long timeNanos;
    private long keyCount = 25_000;

    /** Omits the rows whose sequence has the remainder {@code index}. */
    private final class Query {
        final int index = queries.size();
        final PhysicalOperator.WindowMerge plan;
        final WindowMergeOperator operator;
        final List<ColumnReader> outputs = new ArrayList<>();
        final List<List<Object>> results = new ArrayList<>();

        Query(List<AggregateCall> calls, boolean ordered) {
            PhysicalOperator.WindowMerge merge =
                    createPlan(WINDOWS.get(index % WINDOWS.size()), List.of(QUANTITY), calls);
            var pane = new PhysicalOperator.PaneAggregate(PANE_NANOS, merge.keys(), calls, false);
            plan = ordered ? merge.withOrderedInput().withPane(pane.withOrderedInput()) : merge.withPane(pane);
            ExpressionScope filtered = scope.deriveScope(scope);
            scope.addConsumer(filtered.selectRowsOf(
                    scope,
                    List.of(mask -> IntStream.range(0, batch.size())
                            .filter(row -> !selectsRow(batch.get(row)))
                            .forEach(mask::removeRow))));
            operator = new WindowMergeOperator(plan, filtered, this::collectResults);
            filtered.addConsumer(operator);
            Stream.concat(
                            Stream.of(START, END, PhysicalOperator.TIME, QUANTITY),
                            calls.stream().map(AggregateCall::toReference))
                    .forEach(column -> outputs.add(operator.bindOutput(column)));
            StateTransfers.tryOpenState(
                    operator, new OperatorState(keys.retain(), store.createSpace(), ByteSlice.EMPTY));
        }

        boolean selectsRow(Map<String, Object> row) {
            return getPosition(row).sequence() % 7 != index % 7;
        }

        void collectResults(int rowCount) {
            IntStream.range(0, rowCount)
                    .forEach(row -> results.add(outputs.stream()
                            .map(reader -> reader.read().getObject(row))
                            .toList()));
        }
    }

    /** The steps have cuts, cross panes, and span many. Caches are cleared during batches and yields, and keys drift and are swept. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalsOracle(boolean ordered) {
        List<AggregateCall> calls = List.of(
                createCall(AggregateFunction.FIRST_VALUE, LOT),
                createCall(AggregateFunction.SUM, NOTIONAL),
                createCall(AggregateFunction.LAST_VALUE, NOTIONAL),
                createCall(AggregateFunction.COUNT_DISTINCT, LOT));
        while (queries.size() < RowDeferrer.MIN_WINDOW_COUNT + 1) {
            queries.add(new Query(
                    List.of(calls.get(queries.size() % 4), calls.get((queries.size() + 1) % 4)), ordered));
        }
        scope.addConsumer(_ -> clearRandomCaches());
        long[] stepLengths = {600, 300, 300, 800, 500, 5_000, 400, 300, 400, 400};
        for (int step = 0; step < stepLengths.length; step++) {
            runStep(stepLengths[step], /* cut= */ step % 4 == 2, step % 6 == 0 ? 20_000 : 4_000, step * 500L);
            if (step % 2 == 1) {
                BitSet liveIds = new BitSet();
                queries.forEach(query -> query.operator.markLiveKeys(liveIds));
                keys.getTable().retainIds(liveIds);
            }
        }
        runStep(CENTURY_NANOS, /* cut= */ true, 0, 0);

        queries.forEach(this::checkResults);
    }

    @Test
    void holdsTheRowsOfManyWindowsOnce() {
        keyCount = 1_000_000;
        while (queries.size() < Long.SIZE + 3) {
            queries.add(new Query(List.of(createCall(AggregateFunction.MAX, LOT)), /* ordered= */ true));
        }
        runStep(100, /* cut= */ true, 15_000, 0);
        runStep(100, /* cut= */ false, 60_000, 0);
        long retainedBytes = queries.getLast().operator.getRetainedBytes();
        List<Query> checked = List.of(queries.getFirst(), queries.get(Long.SIZE - 1), queries.getLast());
        queries.retainAll(checked);
        runStep(CENTURY_NANOS, /* cut= */ true, 0, 0);

        // A group for each of its 50,000 keys would take 1.4 MB.
        assertThat(retainedBytes).isLessThan(500_000);
        queries.forEach(this::checkResults);
    }

    @Test
    void transposesMasks() {
        Random source = new Random(1);
        SlotMasks masks = new SlotMasks();
        long[] expected = new long[3 * Long.SIZE];
        for (int slot = 0; slot < Long.SIZE; slot += 1 + slot % 2) {
            long[] words = masks.addSlot(slot);
            IntStream.range(0, 3).forEach(word -> words[word] = source.nextLong());
            for (int row = 0; row < expected.length; row++) {
                expected[row] |= (words[row / Long.SIZE] >>> row & 1) << slot;
            }
        }
        long[] signatures = new long[expected.length];

        masks.transpose(3);
        masks.gatherSignatures(IntStream.range(0, expected.length).toArray(), expected.length, signatures, 0);

        assertThat(signatures).isEqualTo(expected);
    }

    private void runStep(long lengthNanos, boolean cut, int rowCount, long firstKey) {
        var step = new Step(Position.atTime(timeNanos), Position.atTime(timeNanos + lengthNanos), cut);
        queries.forEach(query -> query.operator.beginStep(step));
        for (int start = 0; start < rowCount; start += batch.size()) {
            batch = IntStream.range(start, Math.min(rowCount, start + 1 + random.nextInt(3_000)))
                    .mapToObj(index -> drawRow(timeNanos + index * lengthNanos / rowCount, firstKey))
                    .toList();
            rows.addAll(batch);
            inputs.forEach((column, vector) -> {
                vector.reset(batch.size());
                IntStream.range(0, batch.size())
                        .forEach(row -> vector.setObject(row, batch.get(row).get(((ColumnReference) column).name())));
            });
            scope.acceptBatch(batch.size());
        }
        for (Query query : queries) {
            while (!query.operator.tryFinishStep(step)) {
                clearRandomCaches();
            }
        }
        timeNanos += lengthNanos;
    }

    private Map<String, Object> drawRow(long rowTimeNanos, long firstKey) {
        Map<String, Object> row = createRow(rowTimeNanos, QUANTITY, firstKey + random.nextLong(keyCount));
        row.put(LOT.name(), random.nextInt(9) == 0 ? null : (Object) random.nextLong(50));
        row.put(
                NOTIONAL.name(),
                BigDecimal.valueOf(random.nextLong(1_000), random.nextInt(500) == 0 ? -20 : 6)
                        .setScale(6));
        return row;
    }

    private void clearRandomCaches() {
        if (queries.size() < Long.SIZE && random.nextInt(6) == 0) {
            queries.get(random.nextInt(queries.size())).operator.clearCaches();
        }
    }

    private void checkResults(Query query) {
        assertSameRows(
                query.results,
                WindowOracle.computeResults(
                        query.plan, rows.stream().filter(query::selectsRow).toList()));
    }
}
