package io.bullpen.generator;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.RowDecoder;
import io.bullpen.formats.RowEncoder;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.StreamModel;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the thread CPU time to decode a trade and to encode a moving-average row. */
final class FormatsBenchmark {
    private static final int ROW_COUNT = 1 << 18;
    private static final int ROUND_COUNT = 31;
    private static final List<Column> RESULT_COLUMNS = List.of(
            TradeModel.COLUMNS.get(1),
            TradeModel.COLUMNS.get(6),
            TradeModel.COLUMNS.get(2),
            new Column("moving_average", SqlType.ofDecimal(38, 6), true));

    private FormatsBenchmark() {}

    /** Takes the name of a {@link DataFormat}. A second argument nests that many JSON trades in each record, up to 256. */
    public static void main(String[] arguments) {
        DataFormat format = DataFormat.valueOf(arguments[0]);
        int batchSize = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 0;
        List<RecordValues> trades = createTrades(format).stream()
                .map(values -> batchSize == 0 ? values : nestTrades(values, batchSize))
                .toList();
        StreamTable table = createTable(format, batchSize);
        Vector[] vectors =
                table.columns().stream().map(Column::type).map(Vector::new).toArray(Vector[]::new);
        Arrays.stream(vectors).forEach(vector -> vector.reset(ROW_COUNT));
        RowDecoder decoder = RowDecoder.create(table, SchemaHistory.ofSchema(0, createSchema(format)));
        printTime(String.join(" ", arguments) + " decode", () -> {
            for (int i = 0; i < trades.size(); i++) {
                decoder.decodeRows(trades.get(i), vectors, i * RecordValues.CAPACITY);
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

    private static StreamTable createTable(DataFormat format, int batchSize) {
        List<PathStep> data = List.of(new PathStep.Member("data", true), new PathStep.EachElement());
        List<Column> columns = new ArrayList<>(TradeModel.COLUMNS);
        List<ColumnSource> sources = new ArrayList<>();
        for (Column column : columns) {
            sources.add(new ColumnSource.Field(
                    Stream.concat(data.stream().limit(batchSize), Stream.of(new PathStep.Member(column.name(), false)))
                            .toList()));
        }
        if (batchSize > 1) {
            columns.add(new Column("length", SqlType.INT, true));
            sources.add(new ColumnSource.ArrayLength(data.subList(0, 1)));
        }
        return new StreamTable("trades", columns, 6, 0, "trades", format, null, null, null, new TreeMap<>(), sources);
    }

    /** Returns the schema with which the generator writes trades. */
    private static SchemaHistory.WriterSchema createSchema(DataFormat format) {
        if (format == DataFormat.AVRO_CONFLUENT) {
            return new SchemaHistory.WriterSchema(
                    "AVRO", RecordFormat.of(format).formatResultSchema("Trade", TradeModel.COLUMNS));
        }
        FileDescriptorSet.Builder files = FileDescriptorSet.newBuilder();
        DescriptorProto.Builder message =
                files.addFileBuilder().addMessageTypeBuilder().setName("Trade");
        for (Column column : TradeModel.COLUMNS) {
            FieldDescriptorProto.Builder field =
                    message.addFieldBuilder().setName(column.name()).setNumber(message.getFieldCount());
            switch (column.type().kind()) {
                case BIGINT -> field.setType(FieldDescriptorProto.Type.TYPE_SINT64);
                case TIMESTAMP ->
                    field.setType(FieldDescriptorProto.Type.TYPE_MESSAGE).setTypeName(".google.protobuf.Timestamp");
                default -> field.setType(FieldDescriptorProto.Type.TYPE_STRING);
            }
        }
        return new SchemaHistory.WriterSchema(
                "PROTOBUF", Base64.getEncoder().encodeToString(files.build().toByteArray()));
    }

    /** Puts one trade in the object {@code data}, or several in the array {@code data}. */
    private static RecordValues nestTrades(RecordValues trades, int batchSize) {
        List<String> messages = IntStream.range(0, trades.getCount())
                .mapToObj(i -> new ByteSlice(trades.getArray(), trades.getOffset(i), trades.getLength(i)).decodeUtf8())
                .gather(Gatherers.windowFixed(batchSize))
                .map(batch ->
                        "{\"data\":" + (batchSize == 1 ? batch.getFirst() : "[" + String.join(",", batch) + "]") + "}")
                .toList();
        RecordValues nested = new RecordValues();
        nested.reset(String.join("", messages).getBytes(StandardCharsets.US_ASCII));
        int offset = 0;
        for (String message : messages) {
            nested.addValue(offset, message.length());
            offset += message.length();
        }
        return nested;
    }

    private static List<RecordValues> createTrades(DataFormat format) {
        MemoryFeed feed = new MemoryFeed(
                1,
                Schedule.ofPreloaded(2L * ROW_COUNT, Duration.ofSeconds(1)),
                SymbolMix.of(SymbolMix.resizeNames(List.of(), 40_000)),
                StreamModel.ONLY_TRADES,
                Destination.of("trades", 1, Layout.SCATTERED, format),
                TimeUnit.SECONDS.toNanos(1_800_000_000));
        ByteWriter records = new ByteWriter();
        for (int millis = 0; millis < 1000; millis++) {
            feed.writeMillisecond(new ByteWriter[] {records});
        }
        ByteReader source = new ByteReader(records.toSlice());
        return Stream.generate(() -> readValues(source, records.getArray()))
                .limit(ROW_COUNT / RecordValues.CAPACITY)
                .toList();
    }

    private static RecordValues readValues(ByteReader source, byte[] array) {
        RecordValues values = new RecordValues();
        values.reset(array);
        while (values.getCount() < RecordValues.CAPACITY) {
            source.readInt(); // body length
            source.readSlice(); // key
            ByteSlice value = source.readSlice();
            values.addValue(value.offset(), value.length());
        }
        return values;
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
