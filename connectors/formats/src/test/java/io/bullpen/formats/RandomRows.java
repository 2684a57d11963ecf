package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.Decimals;
import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.StreamTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random schema, and random values for it with every magnitude and every kind of character. */
final class RandomRows {
    private static final String[] FRAGMENTS = {
        "a", "Z", "abcdefg", "|", "\\", "\"", "\n", "\0", "\177", " ", "/", "é", "€", "😀"
    };

    final Random random;
    final List<Column> columns = new ArrayList<>();

    RandomRows(long seed) {
        random = new Random(Hashing.mixWord(seed));
        for (int i = random.nextInt(6); i >= 0; i--) {
            columns.add(new Column(drawString() + i, drawType(), random.nextBoolean()));
        }
    }

    static StreamTable createTable(List<Column> columns, DataFormat format, Long timestampUnitNanos) {
        return new StreamTable("t", columns, 0, 0, "t", format, null, timestampUnitNanos, null, new TreeMap<>());
    }

    /** Returns a table that reads the records of a result with these columns. */
    StreamTable createResultTable(DataFormat format) {
        if (format == DataFormat.JSON) {
            return createTable(columns, format, null);
        }
        List<Column> renamed = IntStream.range(0, columns.size())
                .mapToObj(i -> new Column(
                        "c" + i, columns.get(i).type(), columns.get(i).nullable()))
                .toList();
        StreamTable table = createTable(renamed, format, null);
        table.options().put(FormatOptions.AVRO_SCHEMA, RecordFormat.of(format).formatResultSchema("t", renamed));
        return table;
    }

    static Vector[] createVectors(List<Column> columns, int capacity) {
        Vector[] vectors =
                columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        Arrays.stream(vectors).forEach(vector -> vector.reset(capacity));
        return vectors;
    }

    Object[] drawRow() {
        return columns.stream()
                .map(column -> column.nullable() && random.nextInt(4) == 0 ? null : drawValue(column.type()))
                .toArray();
    }

    private SqlType drawType() {
        int precision = random.nextInt(1, 39);
        return List.of(
                        SqlType.BOOLEAN,
                        SqlType.INT,
                        SqlType.BIGINT,
                        SqlType.DOUBLE,
                        SqlType.VARCHAR,
                        SqlType.ofDecimal(precision, random.nextInt(precision + 1)),
                        SqlType.ofTimestamp(random.nextInt(10)),
                        SqlType.DATE,
                        SqlType.ofTime(precision % (SqlType.MAX_TIME_PRECISION + 1)))
                .get(random.nextInt(9));
    }

    private Object drawValue(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> random.nextBoolean();
            case INT -> (long) (int) drawLong();
            case BIGINT, INTERVAL -> drawLong();
            case DOUBLE ->
                random.nextBoolean()
                        ? drawLong() / 100.0
                        : Math.scalb(random.nextDouble(-1, 1), random.nextInt(-1070, 1024)) + 0.0;
            case VARCHAR -> drawString();
            case DECIMAL ->
                new BigDecimal(
                        BigInteger.valueOf(drawLong())
                                .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : drawLong()))
                                .remainder(BigInteger.TEN.pow(type.precision())),
                        type.scale());
            case TIMESTAMP ->
                (type.isTime() ? random.nextLong(SqlType.DATE.getResolutionNanos()) : drawLong() / 2)
                        / type.getResolutionNanos()
                        * type.getResolutionNanos();
        };
    }

    private long drawLong() {
        long magnitude = switch (random.nextInt(3)) {
            case 0 -> 1L << random.nextInt(64);
            case 1 -> Decimals.getPowerOfTen(random.nextInt(19));
            default -> random.nextLong() >> random.nextInt(64);
        };
        return (random.nextBoolean() ? magnitude : -magnitude) - random.nextInt(2);
    }

    private String drawString() {
        return random.ints(random.nextInt(random.nextInt(8) == 0 ? 100 : 4), 0, FRAGMENTS.length)
                .mapToObj(i -> FRAGMENTS[i])
                .collect(Collectors.joining());
    }
}
