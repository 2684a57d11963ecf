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
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyTimeoutTest {
    private static final int TIMEOUT_NANOS = 2;
    private static final int MAX_KEY_COUNT = 1 << 14;
    private static final ColumnReference VALUE = new ColumnReference("value", SqlType.BIGINT);

    @Test
    void freesKeysAlthoughEveryStepFollowsARestore() {
        int keysPerStep = MAX_KEY_COUNT / 8;
        GroupHarness harness = GroupHarness.of(createPlan(AggregateFunction.COUNT));
        for (long time = 0; time < 20; time++) {
            List<Map<String, Object>> rows = new ArrayList<>();
            for (long creationTime : new long[] {time, time - TIMEOUT_NANOS}) {
                IntStream.range(0, keysPerStep).forEach(index -> rows.add(createRow(creationTime + "/" + index, 1)));
            }

            assertThat(harness.runStep(createStep(time), rows).getLast()).endsWith(time < TIMEOUT_NANOS ? 1L : 2L);
            assertThat(OverPlans.countKeysWithState(harness.getGroup())).isLessThan(MAX_KEY_COUNT + keysPerStep * 2);

            harness = harness.restoreCopy();
        }
    }

    @Test
    void freesAFewLargeKeys() {
        int stepCount = 40;
        GroupHarness harness = GroupHarness.of(createPlan(AggregateFunction.COUNT_DISTINCT));
        for (int time = 0; time < stepCount; time++) {
            String key = "day " + time;
            harness.runStep(
                    createStep(time),
                    LongStream.range(0, 10_000)
                            .mapToObj(value -> createRow(key, value))
                            .toList());
        }

        assertThat(OverPlans.countKeysWithState(harness.getGroup())).isLessThan(stepCount / 2);
    }

    @Test
    void freesTheCopiesOfSlicedKeys() {
        int rowCount = 1024;
        PhysicalOperator.Over plan = createPlan(AggregateFunction.COUNT);
        GroupHarness owner = GroupHarness.of(plan);
        List<Runnable> deliveries = new ArrayList<>();
        StageLink link = channel -> (_, contentWriter) -> {
            ByteWriter content = new ByteWriter();
            contentWriter.accept(content);
            deliveries.add(() -> channel.receiveFrames(List.of(new StageChannel.Frame(0, content.toSlice()))));
        };
        Vector keys = new Vector(OverPlans.KEY.type());
        Vector values = Vector.of(SqlType.BIGINT, Collections.nCopies(rowCount, 1L));
        ExpressionScope input = new ExpressionScope(column -> () -> column.equals(VALUE) ? values : keys);
        FrameGroup tails = new FrameGroup(List.of(plan), input, UnaryOperator.identity());
        input.addConsumer(tails.addOperator(input, _ -> {}, UnaryOperator.identity()));
        var placement = new SliceBoundaries.Placement(KeyFilter.ALL, (_, keyCount) -> new int[keyCount], 1);
        SliceBoundaries boundaries = new SliceBoundaries(owner.getGroup(), tails, placement, link, link);
        input.addConsumer(boundaries::finishTile);

        for (long time = 0; time < 32L * MAX_KEY_COUNT / rowCount; time++) {
            Step step = createStep(time);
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
            boundaries.beginCombining(step);
            runDeliveries(deliveries);
            boundaries.finishCombining(step);
            runDeliveries(deliveries);

            assertThat(owner.runStep(step, rows).getLast()).endsWith(time % 2 + 1);
            boundaries.restoreOwnership();
            assertThat(boundaries.countCopiedKeys()).isLessThan(2 * MAX_KEY_COUNT);
            assertThat(OverPlans.countKeysWithState(owner.getGroup())).isLessThan(2 * MAX_KEY_COUNT);
        }
    }

    private static void runDeliveries(List<Runnable> deliveries) {
        while (!deliveries.isEmpty()) {
            deliveries.removeFirst().run();
        }
    }

    private static PhysicalOperator.Over createPlan(AggregateFunction function) {
        var call = OverPlans.createCall(function, VALUE, new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED), 0);
        return new PhysicalOperator.Over(List.of(OverPlans.KEY), List.of(call), null, TIMEOUT_NANOS, "group", Map.of());
    }

    private static Map<String, Object> createRow(String key, long value) {
        return Map.of(OverPlans.KEY.name(), key, VALUE.name(), value);
    }

    private static Step createStep(long timeNanos) {
        return new Step(Position.atTime(timeNanos), Position.atTime(timeNanos + 1), true);
    }
}
