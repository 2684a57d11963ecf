package io.bullpen.runtime.window;

import static io.bullpen.plan.physical.PhysicalOperator.SEQUENCE;
import static io.bullpen.plan.physical.PhysicalOperator.TIME;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints the thread CPU time of the window operators for 16 filters that pass 4.6 rows per event in all, each with
 * seven aggregates over Zipf-distributed keys. Arguments: keys, rows per second, "grouped" or "scattered", and the
 * kind and size in seconds of a window that ends every second (TUMBLE: every size).
 */
public final class WindowBenchmark {
    private static final long SECOND = 1_000_000_000;
    private static final int STEPS_PER_SECOND = 20;
    private static final double[] SELECTIVITIES = {
        1, .55, .45, .45, .45, .35, .35, .3, .18, .14, .1, .08, .07, .05, .04, .04
    };
    private static final ColumnReference SYMBOL = new ColumnReference("symbol", SqlType.VARCHAR);
    private static final ColumnReference PRICE = new ColumnReference("price", SqlType.ofDecimal(18, 4));
    private static final ColumnReference QUANTITY = new ColumnReference("quantity", SqlType.BIGINT);
    private static final ColumnReference NOTIONAL = new ColumnReference("notional", SqlType.ofDecimal(38, 4));
    private static final List<ColumnReference> COLUMNS = List.of(SYMBOL, TIME, SEQUENCE, PRICE, QUANTITY, NOTIONAL);
    private static final List<NamedExpression> KEYS = List.of(new NamedExpression(SYMBOL.name(), SYMBOL));
    private static final List<AggregateCall> CALLS = List.of(
            new AggregateCall("open", AggregateFunction.FIRST_VALUE, PRICE, PRICE.type()),
            new AggregateCall("high", AggregateFunction.MAX, PRICE, PRICE.type()),
            new AggregateCall("low", AggregateFunction.MIN, PRICE, PRICE.type()),
            new AggregateCall("close", AggregateFunction.LAST_VALUE, PRICE, PRICE.type()),
            new AggregateCall("volume", AggregateFunction.SUM, QUANTITY, QUANTITY.type()),
            new AggregateCall("turnover", AggregateFunction.SUM, NOTIONAL, NOTIONAL.type()),
            new AggregateCall("trades", AggregateFunction.COUNT, null, SqlType.BIGINT));

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Vector> vectors =
            COLUMNS.stream().map(column -> new Vector(column.type())).toList();
    private final List<Operator> aggregates = new ArrayList<>();
    private final List<StatefulOperator> merges = new ArrayList<>();
    private final Meter updates = new Meter();
    private final Meter partials = new Meter();
    private final Meter results = new Meter();
    private final Meter deltaBytes = new Meter();
    private final ByteWriter delta = new ByteWriter();

    private WindowBenchmark(int keyCount, Window window) {
        vectors.forEach(vector -> vector.reset(Vector.BATCH_CAPACITY));
        IntStream.range(0, keyCount)
                .forEach(key -> vectors.getFirst().getDictionary().intern("S" + key));
        Arrays.stream(SELECTIVITIES).forEach(_ -> addOperators(window));
    }

    public static void main(String[] arguments) {
        Window.Kind kind = Window.Kind.valueOf(arguments[3]);
        long size = Long.parseLong(arguments[4]) * SECOND;
        var benchmark = new WindowBenchmark(
                Integer.parseInt(arguments[0]), new Window(kind, size, kind == Window.Kind.TUMBLE ? size : SECOND, 0));
        for (int step = 1; step <= 40 * STEPS_PER_SECOND; step++) {
            benchmark.runStep(
                    step * SECOND / STEPS_PER_SECOND,
                    Integer.parseInt(arguments[1]) / STEPS_PER_SECOND,
                    arguments[2].equals("grouped"));
        }
    }

    private void addOperators(Window window) {
        int index = merges.size();
        Operator aggregate = new PaneAggregateOperator(
                new PhysicalOperator.PaneAggregate(SECOND, KEYS, CALLS, false),
                new SharedKeyTable(KEYS),
                column -> {
                    Vector vector = vectors.get(COLUMNS.indexOf(column));
                    return () -> vector;
                },
                rowCount -> {
                    partials.count += rowCount;
                    merges.get(index).acceptBatch(rowCount);
                });
        List<ColumnReader> outputs = new ArrayList<>();
        var plan = new PhysicalOperator.WindowMerge(
                window,
                KEYS,
                new ColumnReference("start", TIME.type()),
                new ColumnReference("end", TIME.type()),
                CALLS,
                new Routing.ToSingle(0));
        StatefulOperator merge = new WindowMergeOperator(
                plan, new SharedKeyTable(KEYS), column -> aggregate.bindOutput((ColumnReference) column), rowCount -> {
                    results.count += rowCount;
                    outputs.forEach(ColumnReader::read);
                });
        CALLS.forEach(call -> outputs.add(merge.bindOutput(call.toReference())));
        aggregates.add(aggregate);
        merges.add(merge);
    }

    private void runStep(long endNanos, int rowCount, boolean grouped) {
        Step step = new Step(Position.BEGINNING, Position.atTime(endNanos), false);
        aggregates.forEach(operator -> operator.beginStep(step));
        merges.forEach(operator -> operator.beginStep(step));
        for (int i = 0; i < SELECTIVITIES.length; i++) {
            feedRows(aggregates.get(i), endNanos, (int) (rowCount * SELECTIVITIES[i]), grouped);
        }

        partials.measureAction(() -> aggregates.forEach(operator -> operator.finishStep(step)));
        results.measureAction(() -> merges.forEach(operator -> operator.finishStep(step)));
        if (endNanos % (5 * SECOND) == 3 * SECOND) {
            delta.setLength(0);
            deltaBytes.measureAction(() -> merges.forEach(operator -> operator.writeDelta(delta)));
            deltaBytes.count += delta.getLength();
        }
        if (endNanos % (20 * SECOND) == 0) {
            System.out.printf(
                    "updates %s, partials %s, results %s, delta bytes %s%n",
                    updates.takeReport(), partials.takeReport(), results.takeReport(), deltaBytes.takeReport());
        }
    }

    private void feedRows(Operator operator, long endNanos, int rowCount, boolean grouped) {
        double logKeyCount = Math.log(vectors.getFirst().getDictionary().size());
        long[] keysAndTimes = new long[rowCount];
        Arrays.setAll(
                keysAndTimes,
                _ -> (((long) Math.exp(random.nextDouble(logKeyCount)) - 1) << 32)
                        | random.nextLong(SECOND / STEPS_PER_SECOND));
        if (grouped) {
            Arrays.sort(keysAndTimes);
        }
        for (int first = 0; first < rowCount; first += Vector.BATCH_CAPACITY) {
            int batchSize = Math.min(Vector.BATCH_CAPACITY, rowCount - first);
            for (int row = 0; row < batchSize; row++) {
                vectors.get(0).getWords()[row] = keysAndTimes[first + row] >>> 32;
                vectors.get(1).getWords()[row] = endNanos - SECOND / STEPS_PER_SECOND + (int) keysAndTimes[first + row];
                for (int column = 2; column < vectors.size(); column++) {
                    vectors.get(column).getWords()[row] = random.nextInt(1 << 20);
                }
            }
            updates.measureAction(() -> operator.acceptBatch(batchSize));
            updates.count += batchSize;
        }
    }

    private static final class Meter {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        private long nanos;
        private long count;

        void measureAction(Runnable action) {
            nanos -= THREADS.getCurrentThreadCpuTime();
            action.run();
            nanos += THREADS.getCurrentThreadCpuTime();
        }

        String takeReport() {
            String report = "%,d x %.1f ns".formatted(count, (double) nanos / count);
            nanos = 0;
            count = 0;
            return report;
        }
    }
}
