package io.bullpen.runtime.over;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyTimeoutTest {
    private static final int TIMEOUT_NANOS = 2;
    private static final ColumnReference VALUE = new ColumnReference("value", SqlType.BIGINT);

    private final Random random = new Random(1);

    @Test
    void freesKeysAlthoughEveryStepFollowsARestore() {
        int keysPerStep = KeyEviction.MIN_KEY_COUNT / 8;
        PhysicalOperator.Over plan = createPlan(AggregateFunction.COUNT);
        OperatorHarness<OverOperator> harness = createHarness(plan);
        for (long time = 0; time < 20; time++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (long creationTime : new long[] {time, time - TIMEOUT_NANOS}) {
                IntStream.range(0, keysPerStep).forEach(index -> rows.add(createRow(creationTime + "/" + index, 1)));
            }

            assertThat(runStep(harness, time, rows).getLast()).containsExactly(time < TIMEOUT_NANOS ? 1L : 2L);
            assertThat(harness.getOperator().listKeys().size()).isLessThan(KeyEviction.MIN_KEY_COUNT + keysPerStep * 2);

            ByteWriter snapshot = new ByteWriter();
            harness.getOperator().writeSnapshot(snapshot);
            harness = createHarness(plan);
            harness.getOperator()
                    .restoreState(
                            List.of(snapshot.toSlice()),
                            (_, keyCount) -> IntStream.range(0, keyCount).toArray());
        }
    }

    @Test
    void freesAFewLargeKeys() {
        int stepCount = 40;
        OperatorHarness<OverOperator> harness = createHarness(createPlan(AggregateFunction.COUNT_DISTINCT));
        for (int time = 0; time < stepCount; time++) {
            String key = "day " + time;
            runStep(
                    harness,
                    time,
                    LongStream.range(0, 10_000)
                            .mapToObj(value -> createRow(key, value))
                            .toList());
        }

        assertThat(harness.getOperator().listKeys().size()).isLessThan(stepCount / 2);
    }

    @Test
    void freesTheCopiesOfSlicedKeys() {
        int rowCount = 1024;
        PhysicalOperator.Over plan = createPlan(AggregateFunction.COUNT);
        OperatorHarness<OverOperator> owner = createHarness(plan);
        List<Runnable> deliveries = new ArrayList<>();
        StageLink link = channel -> (_, contentWriter) -> {
            ByteWriter content = new ByteWriter();
            contentWriter.accept(content);
            deliveries.add(() -> channel.receiveFrames(List.of(new StageChannel.Frame(0, content.toSlice()))));
        };
        Vector keys = new Vector(OverPlans.KEY.type());
        Vector values = Vector.of(SqlType.BIGINT, Collections.nCopies(rowCount, 1L));
        ExpressionScope input = new ExpressionScope(column -> () -> column.equals(VALUE) ? values : keys);
        var placement = new SliceBoundaries.Placement(
                (_, keyCount) -> IntStream.range(0, keyCount).toArray(), (_, keyCount) -> new int[keyCount], 1, 0);
        SliceBoundaries boundaries = new SliceBoundaries(plan, owner::getOperator, input, placement, link, link);
        input.addConsumer(boundaries::addToTails);

        for (long time = 0; time < 8L * KeyEviction.MIN_KEY_COUNT / rowCount; time++) {
            Step step = new Step(Position.atTime(time), Position.atTime(time + 1), true);
            List<Map<String, Object>> rows = new ArrayList<>();
            keys.reset(rowCount);
            for (int row = 0; row < rowCount; row++) {
                String key = time / 2 + "/" + row;
                keys.setObject(row, key);
                rows.add(createRow(key, 1));
            }
            boundaries.beginTails(step);
            input.acceptBatch(rows.size());
            boundaries.sendTails();
            boundaries.beginCut(step);
            runDeliveries(deliveries);
            boundaries.sendFinalStates();
            runDeliveries(deliveries);

            assertThat(runStep(owner, time, rows).getLast()).containsExactly(time % 2 + 1);
            boundaries.restoreOwnership();
            assertThat(boundaries.countCopiedKeys()).isLessThan(2 * KeyEviction.MIN_KEY_COUNT);
        }
    }

    private static void runDeliveries(List<Runnable> deliveries) {
        while (!deliveries.isEmpty()) {
            deliveries.removeFirst().run();
        }
    }

    private static PhysicalOperator.Over createPlan(AggregateFunction function) {
        var call = OverPlans.createCall(function, VALUE, new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED), 0);
        return new PhysicalOperator.Over(List.of(OverPlans.KEY), List.of(call), null, TIMEOUT_NANOS);
    }

    private OperatorHarness<OverOperator> createHarness(PhysicalOperator.Over plan) {
        return new OperatorHarness<>(
                random,
                (binder, consumer) -> new OverOperator(plan, binder, consumer),
                List.of(plan.calls().getFirst().call().aggregate().toReference()));
    }

    private static Map<String, Object> createRow(String key, long value) {
        return Map.of(OverPlans.KEY.name(), key, VALUE.name(), value);
    }

    private static List<List<Object>> runStep(
            OperatorHarness<OverOperator> harness, long timeNanos, List<Map<String, Object>> rows) {
        Step step = new Step(Position.atTime(timeNanos), Position.atTime(timeNanos + 1), true);
        harness.getOperator().beginStep(step);
        harness.feedRows(rows);
        return harness.finishStep(step);
    }
}
