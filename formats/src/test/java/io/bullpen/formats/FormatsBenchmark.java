package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.reference.encoding.RowFormats;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Prints the thread CPU time to decode a trade and to encode a moving-average row. */
final class FormatsBenchmark {
    private static final int ROW_COUNT = 1 << 18;
    private static final int ROUND_COUNT = 31;
    private static final List<Column> COLUMNS = List.of(
            new Column("trade_id", SqlType.BIGINT, false),
            new Column("symbol", SqlType.VARCHAR, false),
            new Column("price", SqlType.ofDecimal(18, 4), false),
            new Column("quantity", SqlType.BIGINT, false),
            new Column("venue", SqlType.VARCHAR, false),
            new Column("side", SqlType.VARCHAR, true),
            new Column("trade_time", SqlType.ofTimestamp(6), false));
    private static final List<Column> RESULT_COLUMNS = List.of(
            COLUMNS.get(1),
            COLUMNS.get(6),
            COLUMNS.get(2),
            new Column("moving_average", SqlType.ofDecimal(38, 6), true));

    private FormatsBenchmark() {}

    /** Takes the name of a {@link DataFormat}. */
    public static void main(String[] arguments) {
        DataFormat format = DataFormat.valueOf(arguments[0]);
        Random random = new Random(1);
        ByteWriter records = new ByteWriter();
        int[] offsets = new int[ROW_COUNT + 1];
        for (int row = 0; row < ROW_COUNT; row++) {
            byte[] record = RowFormats.encodeRow(drawTrade(random, row), COLUMNS, format);
            records.writeBytes(record, 0, record.length);
            offsets[row + 1] = records.getLength();
        }
        Vector[] vectors = RandomRows.createVectors(COLUMNS, ROW_COUNT);
        RowDecoder decoder = RowDecoder.create(RandomRows.createTable(COLUMNS, format, null));
        RecordValues values = new RecordValues();
        printTime(format + " decode", () -> {
            for (int firstRow = 0; firstRow < ROW_COUNT; firstRow += RecordValues.CAPACITY) {
                values.reset(records.getArray());
                for (int row = firstRow; row < firstRow + RecordValues.CAPACITY; row++) {
                    values.addValue(offsets[row], offsets[row + 1] - offsets[row]);
                }
                decoder.decodeRows(values, vectors, firstRow);
                if (decoder.getProblem(0) != null) {
                    throw new IllegalStateException(decoder.getProblem(0));
                }
            }
        });

        RowEncoder encoder = RowEncoder.create(format, RESULT_COLUMNS, List.of(SqlType.VARCHAR));
        Vector[] keys = {vectors[1]};
        Vector[] results = {vectors[1], vectors[6], vectors[2], vectors[2]};
        int[] rows = IntStream.range(0, ROW_COUNT).toArray();
        ByteWriter target = new ByteWriter();
        printTime(format + " encode", () -> {
            target.setLength(0);
            encoder.encodeRows(keys, results, rows, ROW_COUNT, target);
        });
    }

    private static Object[] drawTrade(Random random, int index) {
        int rank = (int) Math.pow(40_000, random.nextDouble());
        return new Object[] {
            1_000_000_000L + index,
            Integer.toString(rank * 37, 26),
            BigDecimal.valueOf((long) (50_000 * Math.pow(100, random.nextDouble())), 4),
            random.nextBoolean() ? random.nextLong(1, 100) : 100 * random.nextLong(1, 10),
            "XNY" + random.nextInt(8),
            random.nextInt(10) == 0 ? null : random.nextBoolean() ? "B" : "S",
            (1_799_379_600_000_000L + index) * 1_000
        };
    }

    private static void printTime(String label, Runnable round) {
        double[] nanosPerRow = new double[ROUND_COUNT];
        for (int i = 0; i < ROUND_COUNT; i++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            round.run();
            nanosPerRow[i] =
                    (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / ROW_COUNT;
        }
        Arrays.sort(nanosPerRow);
        System.out.printf(
                "%s: minimum %.1f, median %.1f ns per row%n", label, nanosPerRow[0], nanosPerRow[ROUND_COUNT / 2]);
    }
}
