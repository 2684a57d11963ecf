package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.RecordValues;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.encoding.SourceDecoder;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes records with the engine and the reference, into the same rows, from between bytes that are not part of them. */
final class DecoderComparison {
    private static final byte[] SYNTAX = "{}[]\",:\\ -+.eE0019TZun".getBytes(StandardCharsets.US_ASCII);

    final Vector[] vectors;

    private final Random random = new Random(1);
    private final StreamTable table;
    private final SchemaHistory history;
    private RowDecoder decoder;
    private final SourceDecoder reference;

    DecoderComparison(StreamTable table) {
        this(table, RecordFormat.of(table.format()).loadSchemas(table));
    }

    DecoderComparison(StreamTable table, SchemaHistory history) {
        this.table = table;
        this.history = history;
        decoder = createDecoder();
        reference = new SourceDecoder(table, history);
        vectors = RandomRows.createVectors(table.columns(), 1 + RecordValues.CAPACITY);
    }

    /** Declares a table with {@code columns} and {@code options}. */
    DecoderComparison(String columns, String options) {
        this(parseTable(columns, options));
    }

    static StreamTable parseTable(String columns, String options) {
        String sql =
                "CREATE TABLE t (%s, now TIMESTAMP METADATA FROM 'timestamp', WATERMARK FOR now AS now) WITH ('topic' = 't', %s)"
                        .formatted(columns, options);
        StreamTable table =
                (StreamTable) ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
        return table.retainColumns(table.timeColumnIndex());
    }

    static byte[] mutateRecord(byte[] record, Random random) {
        int index = random.nextInt(record.length + 1);
        int resumeIndex = random.nextInt(8) == 0 ? record.length : Math.min(record.length, index + random.nextInt(2));
        ByteWriter mutated = new ByteWriter();
        mutated.writeBytes(record, 0, index);
        for (int i = random.nextInt(3); i > 0; i--) {
            mutated.writeByte(
                    random.nextInt(3) == 0
                            ? random.nextInt() >> random.nextInt(32)
                            : SYNTAX[random.nextInt(SYNTAX.length)]);
        }
        mutated.writeBytes(record, resumeIndex, record.length - resumeIndex);
        return mutated.toSlice().copyBytes();
    }

    /** Returns the rows of {@code record} as {@code a|b;a|b}, or its problem. */
    String decodeToText(byte[] record) {
        String problem = compareDecoders(record);
        return problem != null
                ? problem
                : IntStream.range(0, decoder.getRowCount(0))
                        .mapToObj(row -> Arrays.stream(vectors)
                                .map(vector -> formatValue(vector, 1 + row))
                                .collect(Collectors.joining("|")))
                        .collect(Collectors.joining(";"));
    }

    /** Takes JSON with single quotes. */
    String decodeToText(String json) {
        return decodeToText(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    String compareDecoders(String record) {
        return compareDecoders(record.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the problem of {@code record}, or null. */
    String compareDecoders(byte[] record) {
        byte[] padded = new byte[3 + record.length + random.nextInt(2) * 30];
        Arrays.fill(padded, SYNTAX[random.nextInt(SYNTAX.length)]);
        System.arraycopy(record, 0, padded, 3, record.length);
        String problem = decoder.decodeRow(padded, 3, record.length, vectors, 1);
        assertRows(record, 0, 1);
        return problem;
    }

    /** Compares batches of {@code records}, of which half are mutated. */
    void compareMutations(List<byte[]> records) {
        for (int batch = 0; batch < 20; batch++) {
            compareManyRecords(() -> {
                byte[] record = records.get(random.nextInt(records.size()));
                return random.nextBoolean() ? record : mutateRecord(record, random);
            });
        }
        // A decoder scans only while most records are valid and have one layout.
        for (int batch = 0; batch < 20; batch++) {
            byte[] record = records.get(batch / 5 % records.size());
            decoder = createDecoder();
            compareManyRecords(() -> random.nextInt(3) > 0 ? record : mutateRecord(record, random));
        }
    }

    void compareManyRecords(Supplier<byte[]> recordSource) {
        List<byte[]> records = Stream.generate(recordSource)
                .limit(1 + random.nextInt(RecordValues.CAPACITY))
                .toList();
        ByteWriter bytes = new ByteWriter();
        records.forEach(record -> bytes.writeBytes(record, 0, record.length));
        RecordValues values = new RecordValues();
        values.reset(bytes.toSlice().copyBytes());
        int offset = 0;
        for (byte[] record : records) {
            values.addValue(offset, record.length);
            offset += record.length;
        }
        decoder.decodeRows(values, vectors, 1);
        for (int i = 0, row = 1; i < records.size(); row += decoder.getRowCount(i++)) {
            assertRows(records.get(i), i, row);
        }
    }

    private RowDecoder createDecoder() {
        return RowDecoder.create(
                table,
                history,
                RowDecoder.createReaders(
                        table.columns(), table.timestampUnitNanos(), _ -> history.isLegacyRecord(0, 0)),
                parser -> parser);
    }

    private void assertRows(byte[] record, int index, int firstRow) {
        String problem = decoder.getProblem(index);
        List<List<Object>> actual = IntStream.range(0, problem == null ? decoder.getRowCount(index) : 0)
                .mapToObj(row -> Arrays.stream(vectors)
                        .map(vector -> vector.getObject(firstRow + row))
                        .toList())
                .toList();
        assertThat(actual)
                .as(() -> table.columns() + " " + HexFormat.of().formatHex(record) + " "
                        + ByteSlice.of(record).decodeUtf8() + ": " + problem)
                .isEqualTo(decodeWithReference(record));
    }

    private List<List<Object>> decodeWithReference(byte[] record) {
        try {
            return reference.decodeRows(0, new CommittedRecord(0, 0, null, record, Map.of())).stream()
                    .map(Arrays::asList)
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static String formatValue(Vector vector, int row) {
        Object value = vector.getObject(row);
        return String.valueOf(
                value instanceof Long nanos && vector.getType().kind() == TypeKind.TIMESTAMP
                        ? Instant.EPOCH.plusNanos(nanos)
                        : value);
    }
}
