package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** The columns, plans and rows of the tests of a pane and a merge in series. */
abstract class WindowFixture {
    static final long PANE = 10;
    static final long CENTURY_NANOS = Duration.ofDays(36_500).toNanos();
    static final ColumnReference START = new ColumnReference("start", SqlType.ofTimestamp(9));
    static final ColumnReference END = new ColumnReference("end", SqlType.ofTimestamp(9));
    static final ColumnReference SYMBOL = new ColumnReference("symbol", SqlType.VARCHAR);
    static final ColumnReference FLAG = new ColumnReference("flag", SqlType.BOOLEAN);
    static final ColumnReference QUANTITY = new ColumnReference("quantity", SqlType.BIGINT);
    static final ColumnReference NOTIONAL = new ColumnReference("notional", SqlType.ofDecimal(38, 6));
    static final List<ColumnReference> COLUMNS = List.of(
            SYMBOL,
            FLAG,
            QUANTITY,
            NOTIONAL,
            new ColumnReference("note", SqlType.VARCHAR),
            new ColumnReference("lot", SqlType.INT),
            new ColumnReference("price", SqlType.ofDecimal(18, 4)),
            new ColumnReference("ratio", SqlType.DOUBLE),
            new ColumnReference("settled", SqlType.ofTimestamp(9)));
    static final Window TUMBLE = new Window(Window.Kind.TUMBLE, 3 * PANE, 3 * PANE, 0);
    static final Window HOP = new Window(Window.Kind.HOP, 5 * PANE, PANE, 0);

    final SplittableRandom random = new SplittableRandom(3);
    long nextSequence;

    /** Returns rows in event order, with equal times, gaps, a jump of a century, and runs without NULLs. */
    List<Map<String, Object>> drawRows(int rowCount) {
        List<Map<String, Object>> rows = new ArrayList<>();
        long time = -20 * PANE;
        for (int i = 0; i < rowCount; i++) {
            time += i == rowCount / 2 ? CENTURY_NANOS : random.nextLong(random.nextInt(50) == 0 ? 12 * PANE : 3);
            double probability = i / 100 % 2 * 0.2;
            Map<String, Object> row = createRow(time, WindowPipeline.SHARD, random.nextLong(2));
            for (ColumnReference column : COLUMNS) {
                row.put(
                        column.name(),
                        random.nextDouble() < probability ? null : RandomValues.drawValue(random, column.type(), 0.2));
            }
            rows.add(row);
        }
        return rows;
    }

    Map<String, Object> createRow(long timeNanos, ColumnReference column, Object value) {
        return new HashMap<>(Map.of(
                PhysicalOperator.TIME.name(),
                timeNanos,
                PhysicalOperator.SEQUENCE.name(),
                nextSequence++,
                column.name(),
                value));
    }

    OperatorHarness<WindowPipeline> createHarness(PhysicalOperator.WindowMerge plan) {
        List<ColumnReference> outputs = new ArrayList<>(List.of(START, END, PhysicalOperator.TIME));
        plan.keys().forEach(key -> outputs.add((ColumnReference) key.expression()));
        plan.calls().forEach(call -> outputs.add(call.toReference()));
        return new OperatorHarness<>(
                random, (binder, downstream) -> new WindowPipeline(plan, PANE, binder, downstream), outputs);
    }

    static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
        Set<List<Object>> actualRows = new HashSet<>(actual);
        assertThat(expected.stream().filter(row -> !actualRows.contains(row)).findFirst())
                .as("first missing row")
                .isEmpty();
        assertThat(actual.size()).isPositive().isEqualTo(expected.size());
    }

    static List<List<Object>> finishAt(OperatorHarness<?> harness, long timeNanos) {
        return harness.finishStep(new Step(Position.BEGINNING, Position.atTime(timeNanos), true));
    }

    static Position getPosition(Map<String, Object> row) {
        return new Position(
                (Long) row.get(PhysicalOperator.TIME.name()), (Long) row.get(PhysicalOperator.SEQUENCE.name()));
    }

    static PhysicalOperator.WindowMerge createPlan(
            Window window, List<ColumnReference> keys, List<AggregateCall> calls) {
        List<NamedExpression> namedKeys =
                keys.stream().map(key -> new NamedExpression(key.name(), key)).toList();
        return new PhysicalOperator.WindowMerge(window, namedKeys, START, END, calls, new Routing.ToSingle(0));
    }

    static List<AggregateCall> listAllCalls() {
        var numericKinds = EnumSet.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DOUBLE, TypeKind.DECIMAL);
        var numericFunctions = EnumSet.of(
                AggregateFunction.SUM, AggregateFunction.AVG, AggregateFunction.VAR_POP, AggregateFunction.VAR_SAMP);
        List<AggregateCall> calls =
                new ArrayList<>(List.of(new AggregateCall("rows", AggregateFunction.COUNT, null, SqlType.BIGINT)));
        for (AggregateFunction function : EnumSet.range(AggregateFunction.COUNT, AggregateFunction.VAR_SAMP)) {
            for (ColumnReference column : COLUMNS) {
                if (function != AggregateFunction.AVG_OF_SUMS
                        && (numericKinds.contains(column.type().kind()) || !numericFunctions.contains(function))) {
                    calls.add(createCall(function, column));
                }
            }
        }
        return calls;
    }

    static AggregateCall createCall(AggregateFunction function, ColumnReference argument) {
        SqlType type = argument.type();
        SqlType resultType = switch (function) {
            case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
            case VAR_POP, VAR_SAMP -> SqlType.DOUBLE;
            case AVG -> type.kind() == TypeKind.DOUBLE ? type : SqlType.ofDecimal(38, 6);
            case SUM ->
                switch (type.kind()) {
                    case DECIMAL -> SqlType.ofDecimal(38, type.scale());
                    case INT -> SqlType.BIGINT;
                    default -> type;
                };
            default -> type;
        };
        return new AggregateCall(function + "(" + argument.name() + ")", function, argument, resultType);
    }
}
