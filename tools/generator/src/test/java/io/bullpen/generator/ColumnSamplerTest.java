package io.bullpen.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.generator.options.ColumnModel;
import io.bullpen.plan.table.SourcePartitioning;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnSamplerTest {
    private static final int ROW_COUNT = 50_000;
    private static final Column DEVICE = new Column("device", SqlType.INT, true);

    @Test
    void followsSkewAndNullShare() {
        for (var expected : Map.of(0.0, 1 / 15.0, 1.0, 0.25, 2.0, 8 / 15.0).entrySet()) {
            List<Object> values = drawValues(new ColumnModel(DEVICE, -5, 9, expected.getKey(), 0.2), 1);

            assertThat(computeShare(values, null)).isCloseTo(0.2, within(0.01));
            assertThat(computeShare(values, -5L)).isCloseTo(0.8 * expected.getValue(), within(0.01));
            assertThat(new HashSet<>(values)).hasSize(16).contains(9L);
        }
    }

    @Test
    void convertsNumbersToEachType() {
        assertThat(drawDistinctValues(SqlType.VARCHAR, 1, 2)).containsOnly("value_1", "value_2");
        assertThat(drawDistinctValues(SqlType.BOOLEAN, 0, 1)).containsOnly(false, true);
        assertThat(drawDistinctValues(SqlType.ofDecimal(3, 1), 1, 1.2))
                .containsOnly(new BigDecimal("1.0"), new BigDecimal("1.1"));
        assertThat(drawDistinctValues(SqlType.DOUBLE, -1, 1))
                .hasSize(ROW_COUNT)
                .allMatch(value -> Math.abs((Double) value) <= 1);
    }

    @Test
    void dependsOnlyOnSeed() {
        var model = new ColumnModel(DEVICE, 0, 1000, 1, 0.1);

        assertThat(drawValues(model, 1)).isEqualTo(drawValues(model, 1)).isNotEqualTo(drawValues(model, 2));
    }

    @Test
    void movesTheHotKeyAndPartitionsByTheMovedKey() {
        var model = new ColumnModel(DEVICE, 1, 1000, 2, 0);
        Duration hotInterval = Duration.ofNanos(ROW_COUNT / 2);
        List<Object> values = drawValues(model, 1, hotInterval);
        var partitioning = new SourcePartitioning(0, SourcePartitioning.Partitioner.MURMUR2, 64);
        LongBinaryOperator partitioner = new ColumnSampler(
                        model, new Vector(SqlType.INT), new SplittableRandom(1), hotInterval)
                .createPartitioner(partitioning);

        assertThat(findMajorityValue(values.subList(0, ROW_COUNT / 2)))
                .isNotEqualTo(findMajorityValue(values.subList(ROW_COUNT / 2, ROW_COUNT)));
        Vector keys = Vector.of(SqlType.INT, values);
        assertThat(IntStream.range(0, ROW_COUNT))
                .allMatch(id -> partitioner.applyAsLong(id, id) == partitioning.computePartition(keys, id));
    }

    @Test
    void refusesInvalidModels(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("feed.columns.csv");
        assertThat(ColumnModel.readModels(List.of(DEVICE), file))
                .containsExactly(new ColumnModel(DEVICE, 0, 10_000, 1, 0.1));
        for (var invalid : Map.of("site,0,1,0,0", "unknown column \"site\"", "device,0,1e10,0,0", "max of device")
                .entrySet()) {
            Files.writeString(file, "column,min,max,skew,null_share\n" + invalid.getKey());

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> ColumnModel.readModels(List.of(DEVICE), file))
                    .withMessageContaining(invalid.getValue());
        }
    }

    private static Object findMajorityValue(List<Object> values) {
        return values.stream()
                .filter(value -> Collections.frequency(values, value) > 0.45 * values.size())
                .findFirst()
                .orElseThrow();
    }

    private static double computeShare(List<Object> values, Object value) {
        return (double) Collections.frequency(values, value) / ROW_COUNT;
    }

    private static Set<Object> drawDistinctValues(SqlType type, double min, double max) {
        return new HashSet<>(drawValues(new ColumnModel(new Column("value", type, false), min, max, 0, 0), 1));
    }

    private static List<Object> drawValues(ColumnModel model, long seed) {
        return drawValues(model, seed, Duration.ZERO);
    }

    private static List<Object> drawValues(ColumnModel model, long seed, Duration hotInterval) {
        TradeList events = new TradeList();
        IntStream.range(0, ROW_COUNT).forEach(id -> events.addTrade(id, id, 0, 0, 0));
        Vector values = new Vector(model.column().type());
        new ColumnSampler(model, values, new SplittableRandom(seed), hotInterval).fillRows(events, 0, ROW_COUNT);
        return IntStream.range(0, ROW_COUNT).mapToObj(values::getObject).toList();
    }
}
