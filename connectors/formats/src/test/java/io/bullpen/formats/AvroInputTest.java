package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.reference.encoding.RowFormats;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records are written by the Avro library. Schemas and values are JSON with single quotes. */
class AvroInputTest {
    private static final String QUOTE = createRecord("Quote", """
            ask: {'type':'bytes','logicalType':'decimal','precision':9,'scale':2}
            bid: 'double'
            size: ['long','null']
            side: {'type':'enum','name':'Side','symbols':['BUY','SELL']}
            flags: {'type':'map','values':['null','string','int']}
            next: ['null','Quote']
            levels: {'type':'array','items':'float'}
            venue: ['null','int','string'], 'aliases':['exchange']
            quoteTime: {'type':'long','logicalType':'timestamp-millis'}
            """);
    private static final String QUOTE_VALUE = """
            {'ask':'\\u0004\\u00e2','bid':12.25,'size':%s,'side':'SELL','flags':{'a':{'int':7},'b':null},'next':%s,
             'levels':[101.1,2],'venue':%s,'quoteTime':1740000000250}""";
    private static final byte[] SPARSE_QUOTE = encodeValue(QUOTE, QUOTE_VALUE.formatted(null, null, null));
    private static final byte[] FULL_QUOTE = encodeValue(
            QUOTE,
            QUOTE_VALUE.formatted(
                    "{'long':300}", "{'Quote':" + QUOTE_VALUE.formatted(null, null, null) + "}", "{'string':'XNYS'}"));

    @Test
    void resolvesFieldsByNameAndType() {
        DecoderComparison comparison = declareTable("""
                bid DECIMAL(10, 4), ask DECIMAL(10, 4), absent INT, side VARCHAR, size INT, exchange VARCHAR,
                quotetime TIMESTAMP(6)""", QUOTE, "");
        assertThat(comparison.decodeToText(FULL_QUOTE))
                .isEqualTo("12.2500|12.5000|null|SELL|300|XNYS|2025-02-19T21:20:00.250Z");
        assertThat(comparison.decodeToText(SPARSE_QUOTE))
                .isEqualTo("12.2500|12.5000|null|SELL|null|null|2025-02-19T21:20:00.250Z");
        assertThat(comparison.decodeToText(encodeValue(QUOTE, QUOTE_VALUE.formatted(null, null, "{'int':1}"))))
                .isEqualTo("column \"exchange\": expected VARCHAR, found Avro int");
        comparison.compareMutations(List.of(FULL_QUOTE, SPARSE_QUOTE));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            bid BIGINT             => `` => column "bid": expected BIGINT, found Avro double
            price DOUBLE NOT NULL  => `` => there is no field "price" among ask, bid, size
            venue BOOLEAN          => `` => expected BOOLEAN, found Avro int
            quoteTime TIMESTAMP    => , 'timestamp-unit' = 's' => remove 'timestamp-unit'
            """)
    void refusesTableThatContradictsSchema(String columns, String options, String expected) {
        assertThatThrownBy(() -> declareTable(columns, QUOTE, options))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "'Undefined'", "{'type':'record'}"})
    void refusesInvalidSchema(String schema) {
        assertThatThrownBy(() -> declareTable("a INT", schema, ""))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("schema is invalid");
    }

    @Test
    void appliesTimestampUnitToEpochWithoutLogicalType() {
        String schema = createRecord("Tick", "t: 'long'");
        byte[] millis = encodeValue(schema, "{'t':1740000000250}");
        for (String format : List.of("'format' = 'avro'", formatOptions(schema))) {
            DecoderComparison undeclared = new DecoderComparison("t TIMESTAMP(6) NOT NULL", format);
            assertThat(undeclared.decodeToText(millis)).contains("falls in 1970; set 'timestamp-unit'");
            assertThat(undeclared.decodeToText(encodeValue(schema, "{'t':0}"))).isEqualTo("1970-01-01T00:00:00Z");
            assertThat(new DecoderComparison("t TIMESTAMP(6) NOT NULL", format + ", 'timestamp-unit' = 'ms'")
                            .decodeToText(millis))
                    .isEqualTo("2025-02-19T21:20:00.250Z");
        }
    }

    /** The byte 0x32 is both the unscaled value 50 and the digit 2. */
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            {'type':'bytes','logicalType':'decimal','precision':2,'scale':4}                      => 0232 => 0.0050
            {'type':'bytes','logicalType':'decimal','scale':'3'}                                  => 0232 => 0.0500
            {'type':'bytes','logicalType':'decimal','precision':5,'scale':-2}                     => 0232 => 5000.0000
            {'type':'bytes','logicalType':'decimal'}                                              => 0232 => 50.0000
            {'type':'fixed','name':'F','size':1,'logicalType':'decimal','precision':9,'scale':1}  => 32   => 5.0000
            'bytes'                                                                               => 0232 => 2.0000
            """)
    void readsDecimalWhateverItsPrecision(String type, String hex, String expected) {
        DecoderComparison comparison = declareTable("v DECIMAL(9, 4)", createRecord("R", "v: " + type), "");

        assertThat(comparison.decodeToText(HexFormat.of().parseHex(hex))).isEqualTo(expected);
        comparison.compareMutations(List.of(HexFormat.of().parseHex(hex)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'bytes','logicalType':'decimal','precision':9,'scale':'four'}",
                "{'type':'bytes','logicalType':'big-decimal'}",
                "{'type':'bytes','connect.name':'org.apache.kafka.connect.data.Decimal'}",
                "'bytes','logicalType':'decimal','precision':9,'scale':4"
            })
    void neverReadsAnnotatedBytesAsText(String type) {
        String schema = createRecord("R", "v: " + type).replace('\'', '"');
        var comparison = new DecoderComparison(
                DecoderComparison.parseTable(
                        "v DECIMAL(9, 4)", "'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost'"),
                SchemaHistory.ofSchema(7, new SchemaHistory.WriterSchema("AVRO", schema)));

        assertThat(comparison.decodeToText(HexFormat.of().parseHex("00000000070232")))
                .contains("expected DECIMAL(9, 4), found Avro");
    }

    @Test
    void readsArraysOfItemsWithoutBytes() {
        String schema = createRecord("R", """
                id: 'int'
                marks: {'type':'array','items':{'type':'record','name':'Mark','fields':[]}}
                gaps: {'type':'array','items':'null'}
                """);
        byte[] record = encodeValue(schema, "{'id':1,'marks':[{},{},{},{},{}],'gaps':[null,null,null]}");
        byte[] hugeCount = HexFormat.of().parseHex("02" + "feffffffffffffff7f00" + "00");

        assertThat(declareTable("id INT", schema, "").decodeToText(record)).isEqualTo("1");
        assertThat(declareTable("id INT, x INT PATH '$.marks[3].x'", schema, "").decodeToText(hugeCount))
                .isEqualTo("1|null");
        DecoderComparison comparison = declareTable("gaps ARRAY<INT>", schema, "");
        assertThat(comparison.decodeToText(record)).isEqualTo("3|null;3|null;3|null");
        comparison.compareMutations(List.of(record, hugeCount));
    }

    @Test
    void matchesReferenceOnEveryPairOfTypes() {
        String schema = createRecord("Any", """
                v: ['null','boolean','long',{'type':'int','logicalType':'date'},'float','double','string',\
                {'type':'bytes','logicalType':'decimal','precision':38,'scale':5},\
                {'type':'fixed','name':'F','size':9,'logicalType':'decimal','precision':20,'scale':20}]""");
        List<byte[]> records = Stream.of(
                        "'boolean':true",
                        "'long':1740000000250",
                        "'long':-3",
                        "'int':20138",
                        "'float':101.1",
                        "'double':0.00125",
                        "'double':1740000000.25",
                        "'double':-2.5e17",
                        "'string':'12.5'",
                        "'string':'2025-02-19'",
                        "'bytes':'\\u00ffabc'",
                        "'bytes':'0123456789'",
                        "'F':'\\u0000\\u00001234567'")
                .map(value -> encodeValue(schema, "{'v':{" + value + "}}"))
                .toList();
        for (String type : List.of(
                "BOOLEAN",
                "INT",
                "BIGINT",
                "DOUBLE",
                "DECIMAL(9, 4)",
                "DECIMAL(38, 20)",
                "VARCHAR",
                "TIMESTAMP(3)",
                "TIME(3)")) {
            declareTable("v " + type, schema, "").compareMutations(records);
        }
    }

    @Test
    void readsTimesOfDayInTheUnitOfTheSchema() {
        String schema = createRecord("Hours", """
                opens: {'type':'int','logicalType':'time-millis'}
                closes: {'type':'long','logicalType':'time-micros'}""");
        byte[] record = encodeValue(schema, "{'opens':34200250,'closes':57600000001}");
        DecoderComparison times = declareTable("opens TIME(6), closes TIME(0)", schema, "");

        assertThat(times.decodeToText(record)).isEqualTo("1970-01-01T09:30:00.250Z|1970-01-01T16:00:00Z");
        assertThat(declareTable("opens INT", schema, "").decodeToText(record)).isEqualTo("34200250");
        times.compareMutations(List.of(record));
    }

    @Test
    void matchesReferenceWithoutSchema() {
        for (int seed = 0; seed < 100; seed++) {
            RandomRows rows = new RandomRows(seed);
            new DecoderComparison(RandomRows.createTable(rows.columns, DataFormat.AVRO, seed % 2 == 0 ? null : 1_000L))
                    .compareManyRecords(() -> {
                        byte[] record = RowFormats.encodeRow(rows.drawRow(), rows.columns, DataFormat.AVRO);
                        return rows.random.nextBoolean() ? DecoderComparison.mutateRecord(record, rows.random) : record;
                    });
        }
    }

    @Test
    void readsNestedValues() {
        DecoderComparison comparison = declareTable(
                "next ROW<side VARCHAR, size INT>, levels ARRAY<DECIMAL(9, 6)>, a INT PATH '$.flags.a', second DOUBLE PATH '$.levels[1]'",
                QUOTE,
                "");
        assertThat(comparison.decodeToText(FULL_QUOTE))
                .isEqualTo("SELL|null|2|101.100000|7|2.0;SELL|null|2|2.000000|7|2.0");
        comparison.compareMutations(List.of(FULL_QUOTE, SPARSE_QUOTE));
    }

    @Test
    void readsWidestTable() {
        String columns =
                IntStream.range(1, 1000).mapToObj(i -> "c" + i + " INT").collect(Collectors.joining(","));
        byte[] record = new byte[2 * 999];
        Arrays.fill(record, (byte) 2);
        assertThat(new DecoderComparison(columns, "'format' = 'avro'").decodeToText(record))
                .isEqualTo("1" + "|1".repeat(998));
    }

    private static DecoderComparison declareTable(String columns, String schema, String options) {
        return new DecoderComparison(columns, formatOptions(schema) + options);
    }

    private static String formatOptions(String schema) {
        return "'format' = 'avro', 'avro-schema' = '" + schema.replace('\'', '"') + "'";
    }

    /** {@code fields} has one {@code name: type} per line. */
    private static String createRecord(String name, String fields) {
        return fields.lines()
                .map(line -> line.replaceFirst("(\\w+): (.*)", "{'name':'$1','type':$2}"))
                .collect(Collectors.joining(",", "{'type':'record','name':'" + name + "','fields':[", "]}"));
    }

    private static byte[] encodeValue(String schemaText, String json) {
        Schema schema = new Schema.Parser().parse(schemaText.replace('\'', '"'));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            Object value = new GenericDatumReader<>(schema)
                    .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"')));
            new GenericDatumWriter<>(schema).write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
