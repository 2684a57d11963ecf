package io.bullpen.runtime.over;

import static io.bullpen.runtime.over.OverPlans.ARGUMENTS;
import static io.bullpen.runtime.over.OverPlans.INTEGER;
import static io.bullpen.runtime.over.OverPlans.NUMERIC_ARGUMENT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.runtime.Step;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks the limits of batches and of the formats of sums. */
class OverOperatorTest {
    private static final Step STEP = new Step(Position.BEGINNING, Position.BEGINNING, false);

    @Test
    void includesPeersThatSpanSeveralBatches() {
        int rowCount = 3 * Vector.BATCH_CAPACITY;
        GroupHarness harness =
                createHarness(OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.RANGE, 0), 0));
        assertThat(harness.runStep(
                        STEP,
                        Collections.nCopies(rowCount, Map.of(PhysicalOperator.TIME.name(), 5L, INTEGER.name(), 2L))))
                .hasSize(rowCount)
                .containsOnly(Arrays.asList(null, 0L, 2L * rowCount));
    }

    @Test
    void keepsSumsWhoseEntriesWrapAroundAndThenOutgrow32Bits() {
        int frameRows = 10;
        GroupHarness harness = createHarness(
                OverPlans.createCall(AggregateFunction.SUM, INTEGER, new Frame(Frame.Unit.ROWS, frameRows - 1), 0));
        long[] values = LongStream.range(-100, 100)
                .map(i -> Integer.MAX_VALUE / frameRows + i)
                .toArray();
        for (int row = 0; row < values.length; row++) {
            long expected = Arrays.stream(values, Math.max(0, row + 1 - frameRows), row + 1)
                    .sum();
            assertThat(harness.runStep(STEP, List.of(Map.of(INTEGER.name(), values[row])))
                            .getFirst()
                            .getLast())
                    .isEqualTo(expected);
        }
    }

    @Test
    void sumsDecimalsWhileTheyGrowFromOneBitTo38Digits() {
        ColumnReference argument = ARGUMENTS.get(NUMERIC_ARGUMENT_COUNT - 1);
        Random random = new Random(1);
        for (int precedingCount : new int[] {0, 2, 30, 31}) {
            for (Frame.Unit unit : Frame.Unit.values()) {
                Frame frame = new Frame(unit, precedingCount);
                StartedCall sum = OverPlans.createCall(AggregateFunction.SUM, argument, frame, 0);
                StartedCall average = OverPlans.createCall(AggregateFunction.AVG, argument, frame, 0);
                GroupHarness harness = createHarness(sum, average);
                List<Map<String, Object>> rows = new ArrayList<>();
                for (int bitCount = 1; bitCount <= 126; bitCount++) {
                    int first = rows.size();
                    // Values of one sign just below a power of two bring the sums closest to their limits.
                    BigInteger limit =
                            BigInteger.valueOf(random.nextBoolean() ? 1 : -1).shiftLeft(bitCount);
                    for (int remaining = random.nextInt(1, 50); remaining > 0; remaining--) {
                        Map<String, Object> row =
                                new HashMap<>(Map.of(PhysicalOperator.TIME.name(), (long) rows.size()));
                        BigInteger value = limit.subtract(limit.divide(BigInteger.valueOf(random.nextInt(2, 1000))));
                        row.put(
                                argument.name(),
                                random.nextInt(20) == 0
                                        ? null
                                        : new BigDecimal(value, argument.type().scale()));
                        rows.add(row);
                    }
                    assertThat(harness.runStep(STEP, rows.subList(first, rows.size())))
                            .isEqualTo(IntStream.range(first, rows.size())
                                    .mapToObj(index -> Arrays.asList(
                                            null,
                                            0L,
                                            NaiveFrames.evaluateCall(sum, rows, index),
                                            NaiveFrames.evaluateCall(average, rows, index)))
                                    .toList());
                }
            }
        }
    }

    @Test
    void roundsAveragesOnBothSidesOfTheLimitOfDoubles() {
        Random random = new Random(1);
        for (long bound : new long[] {3, 60_000, 270_000, 1_000_000, 1L << 40}) {
            GroupHarness harness = createHarness(
                    OverPlans.createCall(AggregateFunction.AVG, INTEGER, new Frame(Frame.Unit.ROWS, 9_000), 0));
            long[] values = random.longs(9_000, -bound, 2).toArray();
            List<List<Object>> results = harness.runStep(
                    STEP,
                    Arrays.stream(values)
                            .mapToObj(value -> Map.<String, Object>of(INTEGER.name(), value))
                            .toList());
            Arrays.parallelPrefix(values, Long::sum);
            for (int row = 0; row < values.length; row++) {
                assertThat(results.get(row).getLast())
                        .isEqualTo(BigDecimal.valueOf(values[row])
                                .divide(BigDecimal.valueOf(row + 1L), 6, RoundingMode.HALF_UP));
            }
        }
    }

    @Test
    void sumsDoublesExactlyBeforeAndAfterTheyLeaveTheFixedPointFormat() {
        ColumnReference argument = ARGUMENTS.getFirst();
        Random random = new Random(1);
        for (int frameRows : new int[] {1, 3, 64, 255}) {
            for (int direction = -1; direction <= 1; direction++) {
                GroupHarness harness = createHarness(OverPlans.createCall(
                        AggregateFunction.SUM, argument, new Frame(Frame.Unit.ROWS, frameRows - 1), 0));
                List<BigDecimal> prefixSums = new ArrayList<>(List.of(BigDecimal.ZERO));
                for (int row = 0; row < 3_000; row++) {
                    double value = Math.scalb(random.nextDouble(-0.1, 1), direction * random.nextInt(1 + row / 80));
                    prefixSums.add(prefixSums.getLast().add(new BigDecimal(value)));
                    BigDecimal expected =
                            prefixSums.getLast().subtract(prefixSums.get(Math.max(0, row + 1 - frameRows)));
                    assertThat(harness.runStep(STEP, List.of(Map.of(argument.name(), value)))
                                    .getFirst()
                                    .getLast())
                            .isEqualTo(expected.doubleValue());
                }
            }
        }
    }

    private static GroupHarness createHarness(StartedCall... calls) {
        return GroupHarness.of(OverPlans.createPlan(List.of(), List.of(calls)));
    }
}
