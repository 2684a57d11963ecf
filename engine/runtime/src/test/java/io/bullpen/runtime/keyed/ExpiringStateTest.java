package io.bullpen.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.runtime.OpenedState;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The state of each operator stays bounded on a stream whose keys never return. */
class ExpiringStateTest {
    private static final int KEYS_PER_STEP = 200;
    private static final ColumnReference KEY = new ColumnReference("key", SqlType.VARCHAR);
    private static final ColumnReference TEXT = new ColumnReference("text", SqlType.VARCHAR);
    private static final ColumnReference RANK = new ColumnReference("rank", SqlType.BIGINT);
    private static final ColumnReference START = new ColumnReference("start", PhysicalOperator.TIME.type());
    private static final ColumnReference END = new ColumnReference("end", PhysicalOperator.TIME.type());

    static Stream<PhysicalOperator.WholeKey> listOperators() {
        Window perStep = new Window(Window.Kind.TUMBLE, 1, 1, 0);
        Window wholeRun = new Window(Window.Kind.CUMULATE, 1000, 100, 0);
        List<SortKey> newestFirst = List.of(new SortKey(PhysicalOperator.SEQUENCE, true, false));
        var call = new AggregateCall("max", AggregateFunction.MAX, TEXT, SqlType.VARCHAR);
        return Stream.of(
                new TopRows(
                        perStep,
                        List.of(KEY),
                        newestFirst,
                        RankFunction.RANK,
                        5,
                        List.of(TEXT),
                        START,
                        END,
                        RANK,
                        null),
                new TopRows(
                        wholeRun,
                        List.of(),
                        newestFirst,
                        RankFunction.ROW_NUMBER,
                        5,
                        List.of(TEXT),
                        START,
                        END,
                        RANK,
                        null),
                new SessionStarts(3, List.of(KEY), START, null),
                new SessionGroups(3, List.of(new NamedExpression(KEY.name(), KEY)), START, END, List.of(call), null),
                new FilledWindows(
                        perStep, 3, List.of(KEY), START, END, List.of(new NamedExpression("carried", TEXT)), null));
    }

    @ParameterizedTest
    @MethodSource("listOperators")
    void freesExpiredKeysAndStrings(PhysicalOperator.WholeKey plan) {
        var harness = new OperatorHarness<>(
                new Random(1),
                (input, downstream) -> WholeKeyOperator.create(plan, input, downstream, null),
                List.of(PhysicalOperator.TIME));
        OpenedState state = OpenedState.openNew(
                harness.getOperator(),
                plan.keys().stream().map(Expression::type).toList());
        long resultCount = 0;
        long peakBytes = 0;
        for (long time = 0; time < 500; time++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (long row = time * KEYS_PER_STEP; rows.size() < KEYS_PER_STEP; row++) {
                rows.add(Map.of(
                        KEY.name(),
                        "key " + row,
                        TEXT.name(),
                        "text " + row,
                        PhysicalOperator.TIME.name(),
                        time,
                        PhysicalOperator.SEQUENCE.name(),
                        row));
            }
            Step step = new Step(Position.atTime(time), Position.atTime(time + 1), false);
            harness.getOperator().beginStep(step);
            harness.feedRows(rows);
            resultCount += harness.finishStep(step).size();
            peakBytes = Math.max(peakBytes, state.countBytes());
            state.state().getStoredKeys().maintainTable();
        }

        assertThat(resultCount).isPositive();
        assertThat(peakBytes).isLessThan(1 << 20);
    }
}
