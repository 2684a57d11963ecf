package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Hashing;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares frames and windows of thousands of rows per key with the reference. The distribution of each column changes
 * during the run, so that stored rows change their width, and sums their format. {@code -DfirstSeed=N} and
 * {@code -DseedCount=N} select other seeds.
 */
class LongFrameTest {
    private static final int ROW_COUNT = Integer.getInteger("rowCount", 8000);
    private static final int QUERY_COUNT = 10;
    private static final StreamTable STREAM = (StreamTable) parseTable("""
            CREATE TABLE events (name VARCHAR, t TIMESTAMP(9), quantity BIGINT, price DECIMAL(18, 4), supply DECIMAL(38, 6),
              ratio DOUBLE, size INT, note VARCHAR, WATERMARK FOR t AS t) WITH ('topic' = 'events', 'format' = 'json')
            """);
    private static final ReferenceTable LABELS =
            (ReferenceTable) parseTable("CREATE TABLE labels (name VARCHAR, label VARCHAR, PRIMARY KEY (name))");
    private static final List<String> NUMBERS = List.of("quantity", "price", "supply", "ratio", "size");
    private static final List<Double> SPECIAL_DOUBLES =
            List.of(0.0, Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE, 1e-300);

    private Random random = new Random(0);

    /** Draws integers of magnitude up to {@code max}, in phases with one distribution each. */
    private final class ValueSource {
        private final BigInteger max;
        private int remainingCount;
        private int distribution;
        private double nullShare;
        private BigInteger level = BigInteger.ZERO;
        private BigInteger unit = BigInteger.ONE;

        ValueSource(BigInteger max) {
            this.max = max;
        }

        BigInteger drawValue() {
            if (remainingCount-- == 0) {
                remainingCount = random.nextInt(1, random.nextInt(4) == 0 ? 20 : ROW_COUNT / 2);
                distribution = random.nextInt(7);
                nullShare = pickOne(List.of(0.0, 0.0, 0.0, 0.001, 0.3, 0.99, 1.0));
                level = random.nextBoolean() ? level : drawMagnitude();
                unit = random.nextBoolean() ? BigInteger.ONE : drawMagnitude().shiftRight(12);
            }
            if (distribution == 1 || distribution == 2) {
                level = distribution == 1 ? level.add(unit) : level.subtract(unit);
            }
            BigInteger value = switch (distribution) {
                case 0, 1, 2 -> level;
                case 3 -> level.add(unit.multiply(BigInteger.valueOf(random.nextInt(-300, 300))));
                case 4 -> level.add(BigInteger.valueOf(random.nextInt(-33_000, 33_000)));
                case 5 -> drawMagnitude();
                default -> random.nextInt(500) > 0 ? level : pickOne(List.of(max, max.not()));
            };
            BigInteger min = max.bitCount() == max.bitLength() ? max.not() : max.negate();
            return random.nextDouble() < nullShare ? null : value.min(max).max(min);
        }

        private BigInteger drawMagnitude() {
            BigInteger magnitude = new BigInteger(random.nextInt(max.bitLength() + 1), random);
            return random.nextBoolean() ? magnitude : magnitude.negate();
        }
    }

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsReference(int seed) {
        random = new Random(Hashing.mixWord(seed));
        List<String> columns = List.of(pickOne(NUMBERS), pickOne(NUMBERS));
        Map<String, SqlText> queriesByName = new LinkedHashMap<>();
        while (queriesByName.size() < QUERY_COUNT) {
            String column = pickOne(columns);
            String sql = random.nextInt(4) == 0 ? drawWindowQuery(column) : drawFrameQuery(column);
            queriesByName.put("query_" + queriesByName.size(), SqlText.of(sql));
        }
        var workload = new GraphWorkload(List.of(STREAM), LABELS, queriesByName, generateRows(), List::of);

        assertThat(new GraphScenario(workload, random).checkEngineOutput()).anyMatch(rows -> !rows.isEmpty());
    }

    private String drawFrameQuery(String column) {
        String frame = pickOne(List.of(
                "ROWS %d PRECEDING".formatted(pickOne(List.of(127, 128, 511, 512, 513, 1023, 1024, 1025))),
                "ROWS %d PRECEDING".formatted(random.nextInt(1100, 3000)),
                "RANGE INTERVAL '%d' SECOND PRECEDING".formatted(random.nextInt(1, 8)),
                "RANGE INTERVAL '%d' SECOND PRECEDING".formatted(random.nextInt(8, 30))));
        String call = random.nextInt(8) == 0
                ? "LAG(%s, %d) OVER (PARTITION BY name ORDER BY t)".formatted(column, random.nextInt(1, 2500))
                : "%s OVER (PARTITION BY name ORDER BY t %s)".formatted(drawAggregate(column), frame);
        return "SELECT name, t, %s AS result FROM events%s".formatted(call, drawFilter());
    }

    private String drawWindowQuery(String column) {
        return """
                SELECT name, window_end, %s AS result
                FROM HOP(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)%s
                GROUP BY name, window_start, window_end""".formatted(drawAggregate(column), pickOne(List.of(1, 3, 10, 40)), drawFilter());
    }

    private String drawAggregate(String column) {
        String function = pickOne(List.of("SUM", "SUM", "AVG", "MIN", "MAX", "COUNT", "FIRST_VALUE", "LAST_VALUE"));
        boolean acceptsText = !function.equals("SUM") && !function.equals("AVG");
        return "%s(%s)".formatted(function, acceptsText && random.nextInt(8) == 0 ? "note" : column);
    }

    private String drawFilter() {
        return pickOne(List.of("", "", "", " WHERE size > 0", " WHERE price IS NOT NULL OR ratio < 1"));
    }

    private List<List<Object>> generateRows() {
        List<ValueSource> sources = Stream.of(
                        BigInteger.valueOf(Long.MAX_VALUE),
                        BigInteger.TEN.pow(18).subtract(BigInteger.ONE),
                        BigInteger.TEN.pow(38).subtract(BigInteger.ONE),
                        BigInteger.ONE.shiftLeft(200),
                        BigInteger.valueOf(Integer.MAX_VALUE),
                        BigInteger.valueOf(1000))
                .map(ValueSource::new)
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        long timeNanos = pickOne(List.of(-20_000_000_000L, 1_700_000_000_000_000_000L));
        long unitNanos = pickOne(List.of(1L, 1_000_000L));
        int keyCount = 1;
        while (rows.size() < ROW_COUNT) {
            if (random.nextInt(2000) == 0) {
                keyCount = random.nextInt(1, 4);
                timeNanos += random.nextBoolean() ? 0 : random.nextLong(30_000_000_000L);
            }
            timeNanos += random.nextInt(3) == 0 ? 0 : random.nextLong(16_000_000 / unitNanos) * unitNanos;
            BigInteger[] values = sources.stream().map(ValueSource::drawValue).toArray(BigInteger[]::new);
            rows.add(Arrays.asList(
                    "k" + random.nextInt(random.nextInt(20) == 0 ? 30 : keyCount),
                    timeNanos,
                    values[0] == null ? null : values[0].longValueExact(),
                    values[1] == null ? null : new BigDecimal(values[1], 4),
                    values[2] == null ? null : new BigDecimal(values[2], 6),
                    values[3] == null ? null : convertToDouble(values[3]),
                    values[4] == null ? null : values[4].longValueExact(),
                    values[5] == null ? null : "n" + values[5]));
        }
        return rows;
    }

    private double convertToDouble(BigInteger value) {
        return random.nextInt(2500) == 0 ? pickOne(SPECIAL_DOUBLES) : value.doubleValue() / 1000;
    }

    private <T> T pickOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Table parseTable(String sql) {
        return ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
    }
}
