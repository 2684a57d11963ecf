package io.bullpen.runtime.over;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.ColumnReader;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Prints the thread CPU time per event of 16 moving-average operators behind different filters, with Zipf keys. */
final class OverBenchmark {
    private static final int STEP_ROWS = 50_000;
    private static final int STEPS_PER_DELTA = 30;
    private static final int STEP_COUNT = 10 * STEPS_PER_DELTA;
    private static final double[] SELECTIVITIES = {
        1, .65, .55, .45, .45, .45, .35, .18, .14, .1, .08, .07, .04, .04, .03, .02
    };
    private static final int[] FRAME_ROWS = {200, 50, 20, 100};

    private OverBenchmark() {}

    /** Takes the key count, a multiplier of the frame lengths, an {@link AggregateFunction}, and DECIMAL or DOUBLE. */
    public static void main(String[] arguments) {
        int keyCount = Integer.parseInt(arguments[0]);
        SqlType type = arguments[3].equals("DOUBLE") ? SqlType.DOUBLE : SqlType.ofDecimal(18, 4);
        StringDictionary symbols = new StringDictionary();
        IntStream.range(0, keyCount).forEach(key -> symbols.intern(Integer.toString(key)));
        List<Branch> branches = Arrays.stream(SELECTIVITIES)
                .mapToObj(selectivity -> new Branch(
                        selectivity,
                        Integer.parseInt(arguments[1]),
                        AggregateFunction.valueOf(arguments[2]),
                        type,
                        symbols))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        long[] stepNanos = new long[STEP_COUNT];
        long deltaNanos = 0;
        ByteWriter delta = new ByteWriter();
        for (int step = 0; step < STEP_COUNT; step++) {
            int[] keys = random.doubles(STEP_ROWS)
                    .mapToInt(fraction -> (int) (((long) Math.pow(keyCount, fraction)) * 7919 % keyCount))
                    .sorted()
                    .toArray();
            stepNanos[step] = branches.stream()
                    .mapToLong(branch -> branch.runStep(keys, random))
                    .sum();
            if ((step + 1) % STEPS_PER_DELTA == 0) {
                long startNanos = getCpuNanos();
                delta.setLength(0);
                branches.forEach(branch -> branch.operator.writeDelta(delta));
                deltaNanos = getCpuNanos() - startNanos;
            }
        }
        Arrays.sort(stepNanos, STEP_COUNT / 2, STEP_COUNT);
        System.out.printf(
                "ns per event: minimum %d, median %d, last delta %d; delta %d kB, state %d MB%n",
                stepNanos[STEP_COUNT / 2] / STEP_ROWS,
                stepNanos[STEP_COUNT * 3 / 4] / STEP_ROWS,
                deltaNanos / STEP_ROWS / STEPS_PER_DELTA,
                delta.getLength() / 1000,
                branches.stream()
                                .mapToLong(branch -> branch.operator.getRetainedBytes())
                                .sum()
                        / 1_000_000);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static final class Branch {
        private final double selectivity;
        private final Vector keys = new Vector(SqlType.VARCHAR);
        private final Vector prices;
        private final OverOperator operator;

        Branch(
                double selectivity,
                long frameMultiplier,
                AggregateFunction function,
                SqlType type,
                StringDictionary symbols) {
            this.selectivity = selectivity;
            prices = new Vector(type);
            prices.reset(Vector.BATCH_CAPACITY);
            keys.reset(Vector.BATCH_CAPACITY);
            keys.setDictionary(symbols);
            var calls = Arrays.stream(FRAME_ROWS)
                    .limit(selectivity == 1 ? 4 : 2)
                    .mapToObj(rows -> OverPlans.createCall(
                            function,
                            new ColumnReference("price", type),
                            new Frame(Frame.Unit.ROWS, rows * frameMultiplier - 1),
                            0))
                    .toList();
            List<ColumnReader> outputs = new ArrayList<>();
            operator = new OverOperator(
                    OverPlans.createPlan(List.of(OverPlans.KEY), calls),
                    column -> column.equals(OverPlans.KEY) ? () -> keys : () -> prices,
                    _ -> outputs.forEach(ColumnReader::read));
            calls.forEach(started ->
                    outputs.add(operator.bindOutput(started.call().aggregate().toReference())));
        }

        long runStep(int[] stepKeys, SplittableRandom random) {
            int[] selected = Arrays.stream(stepKeys)
                    .filter(_ -> random.nextDouble() < selectivity)
                    .toArray();
            long cpuNanos = 0;
            for (int first = 0; first < selected.length; first += Vector.BATCH_CAPACITY) {
                int rowCount = Math.min(selected.length - first, Vector.BATCH_CAPACITY);
                for (int row = 0; row < rowCount; row++) {
                    int price = 500_000 + random.nextInt(300);
                    keys.getWords()[row] = selected[first + row];
                    prices.getWords()[row] =
                            prices.getType().kind() == TypeKind.DOUBLE ? Double.doubleToLongBits(price / 1e4) : price;
                }
                long startNanos = getCpuNanos();
                operator.acceptBatch(rowCount);
                cpuNanos += getCpuNanos() - startNanos;
            }
            return cpuNanos;
        }
    }
}
