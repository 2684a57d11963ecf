package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.RandomValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Long runs are reduced under masks, by kernels that depend on the magnitudes of a batch. */
class MaskedRunsTest extends WindowFixture {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsOracleOnRunsOfAnyLengthAndMagnitude(int seed) {
        Random source = new Random(seed);
        boolean repeatsKeys = seed % 3 == 0;
        long stepNanos = seed % 4 * PANE / 2 + 1;
        int magnitudeBits = 6 * seed + source.nextInt(6);
        List<Map<String, Object>> rows = new ArrayList<>();
        for (int run = 0; rows.size() < 2500; run++) {
            String key = "key" + (repeatsKeys ? source.nextInt(4) : run);
            double nullShare = source.nextInt(3) / 2.0 * (seed % 2);
            double excludedShare = Math.max(0, source.nextDouble(-0.5, 1.1));
            for (int i = source.nextInt(source.nextBoolean() ? 40 : 400); i >= 0; i--) {
                Map<String, Object> row = createRow(
                        rows.size() * stepNanos / 3000,
                        WindowPipeline.SHARD,
                        source.nextDouble() < excludedShare ? WindowPipeline.EXCLUDED_SHARD : 0);
                COLUMNS.forEach(column -> row.put(
                        column.name(),
                        source.nextDouble() < nullShare ? null : drawValue(source, column.type(), magnitudeBits)));
                row.put(SYMBOL.name(), key);
                rows.add(row);
            }
        }
        PhysicalOperator.WindowMerge plan = createPlan(TUMBLE, List.of(SYMBOL), listAllCalls());
        List<List<Object>> expected = WindowOracle.computeResults(
                plan,
                rows.stream()
                        .filter(row -> row.get(WindowPipeline.SHARD.name()).equals(0L))
                        .toList());

        assertSameRows(runStep(plan.withOrderedInput(), rows, stepNanos), expected);
        Collections.shuffle(rows, source);
        rows.sort(Comparator.comparing(row -> (String) row.get(SYMBOL.name())));
        assertSameRows(runStep(plan, rows, stepNanos), expected);
    }

    private List<List<Object>> runStep(
            PhysicalOperator.WindowMerge plan, List<Map<String, Object>> rows, long stepNanos) {
        var harness = createHarness(plan);
        Step step = new Step(Position.atTime(0), Position.atTime(stepNanos), false);
        harness.getOperator().beginStep(step);
        harness.feedRows(rows);
        assertThat(harness.finishStep(step)).isEmpty();
        return finishAt(harness, CENTURY_NANOS);
    }

    /** Exact numbers have up to {@code magnitudeBits}, and the exponents of doubles are up to that far apart. */
    private static Object drawValue(Random source, SqlType type, int magnitudeBits) {
        BigInteger number = new BigInteger(magnitudeBits, source);
        number = source.nextInt(4) == 0 ? number.not() : number;
        return switch (type.kind()) {
            case BIGINT, TIMESTAMP -> number.longValue();
            case DECIMAL -> new BigDecimal(number.remainder(BigInteger.TEN.pow(type.precision())), type.scale());
            case DOUBLE -> Math.scalb(source.nextDouble(-1, 1), 40 - source.nextInt(magnitudeBits + 1));
            default -> RandomValues.drawValue(source, type, 0.1);
        };
    }
}
