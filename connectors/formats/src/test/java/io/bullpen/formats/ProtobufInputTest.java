package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import io.bullpen.plan.table.SchemaHistory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The records are written by the Protobuf library. Descriptors and messages are in its text format. */
class ProtobufInputTest {
    private static final FileDescriptorSet FILES = buildFiles();
    private static final String FULL_TRADE = """
            symbol: 'ACME' price { value: '\\004\\342' scale: 2 } quantity: -3 side: SELL fee { value: 0.5 } rank: 0
            time { seconds: 1740000000 nanos: 250000000 } id: 18446744073709551615 levels: [1.5, 2.5] text_price: '12.5'
            venue_id: -7 parent { symbol: 'P' }""";

    @TempDir
    Path directory;

    @Test
    void resolvesFieldsByNameAndType() throws Exception {
        DecoderComparison comparison = declareTable("""
                time TIMESTAMP(3), price DECIMAL(9, 4), symbol VARCHAR NOT NULL, quantity INT, side VARCHAR, fee DOUBLE,
                rank INT, id DECIMAL(20, 0), text_price DECIMAL(9, 2), venue_id BIGINT, venue_name VARCHAR, absent INT""");
        assertThat(comparison.decodeToText(encodeTrades(FULL_TRADE)))
                .isEqualTo(
                        "2025-02-19T21:20:00.250Z|12.5000|ACME|-3|SELL|0.5|0|18446744073709551615|12.50|-7|null|null");
        assertThat(comparison.decodeToText(encodeTrades("")))
                .isEqualTo("null|null||0|BUY|null|null|0|null|null|null|null");
        comparison.compareMutations(
                List.of(encodeTrades(FULL_TRADE), encodeTrades("venue_name: 'X'", FULL_TRADE, "time { nanos: 1 }")));
    }

    @Test
    void readsNestedAndRepeatedFields() throws Exception {
        DecoderComparison comparison = declareTable(
                "parent ROW<symbol VARCHAR>, levels ARRAY<DOUBLE>, fills ARRAY<ROW<quantity INT>>, second DOUBLE PATH '$.levels[1]'");
        byte[] record = encodeTrades(FULL_TRADE, "fills { quantity: 4 } fills {} levels: 3");
        assertThat(comparison.decodeToText(record)).isEqualTo("P|3|1.5|2|4|2.5;P|3|2.5|2|0|2.5;P|3|3.0|2|null|2.5");
        comparison.compareMutations(List.of(record));
    }

    /** Without a oneof or a repeated field among the columns, the decoder first assumes that the fields are in order. */
    @Test
    void readsFieldsInAnyOrder() throws Exception {
        DecoderComparison comparison = declareTable("""
                time TIMESTAMP(9), symbol VARCHAR, fee DOUBLE NOT NULL, absent INT, id DECIMAL(20, 0), total BIGINT,
                delta BIGINT, ratio DECIMAL(9, 2), parent ROW<time TIMESTAMP(0)>""");
        String numbers = "total: 300 delta: -70000 ratio: 0.25";
        byte[] ordered = encodeTrades(FULL_TRADE + numbers);
        byte[] unordered = encodeTrades(numbers, "symbol: 'B'", FULL_TRADE);
        assertThat(comparison.decodeToText(ordered))
                .isEqualTo("2025-02-19T21:20:00.250Z|ACME|0.5|null|18446744073709551615|300|-70000|0.25|null")
                .isEqualTo(comparison.decodeToText(unordered));
        for (int round = 0; round < 5; round++) {
            comparison.compareMutations(List.of(
                    ordered,
                    unordered,
                    encodeTrades("fee {} total: -1 time { seconds: 9 } parent { time { seconds: -1 nanos: 5 } }")));
        }
    }

    @Test
    void mergesConcatenatedMessagesAsTheLibraryDoes() throws Exception {
        DecoderComparison comparison =
                declareTable("time TIMESTAMP(3), symbol VARCHAR, venue_id INT, venue_name VARCHAR");
        byte[] concatenated = encodeTrades(FULL_TRADE, "venue_name: 'XNYS' time { nanos: 1000000 }", "symbol: 'B'");
        assertThat(comparison.decodeToText(concatenated))
                .isEqualTo("2025-02-19T21:20:00.001Z|B|null|XNYS")
                .isEqualTo(comparison.decodeToText(
                        DynamicMessage.parseFrom(getTradeType(), concatenated).toByteArray()));
    }

    @Test
    void selectsSchemaAndMessageTypeOfEachRecord() throws Exception {
        SchemaHistory history = SchemaHistory.ofSchema(
                        7,
                        new SchemaHistory.WriterSchema(
                                "PROTOBUF", Base64.getEncoder().encodeToString(FILES.toByteArray())))
                .plus(SchemaHistory.ofSchema(8, new SchemaHistory.WriterSchema("AVRO", "")));
        DecoderComparison comparison = new DecoderComparison(
                DecoderComparison.parseTable(
                        "symbol VARCHAR",
                        "'format' = 'protobuf-confluent', 'schema-registry-url' = 'http://localhost'"),
                history);
        Map<String, String> expectedByHeader = Map.of(
                "00 00000007 00", "null",
                "00 00000007 0202", "A",
                "00 00000007 040200", "B",
                "00 00000007 0204", "the schema has no message type with index 2",
                "00 00000008 00", "schema 8 has the type AVRO, but the format is 'protobuf-confluent'",
                "", "the value does not start with the byte 0 and a schema ID");
        List<byte[]> records = new ArrayList<>();
        new TreeMap<>(expectedByHeader).forEach((header, expected) -> {
            records.add(HexFormat.of().parseHex(header.replace(" ", "") + "0a0141" + "120142"));
            assertThat(comparison.decodeToText(records.getLast())).isEqualTo(expected);
        });
        comparison.compareMutations(records);
    }

    @Test
    void refusesTableThatContradictsDescriptor() {
        assertThatThrownBy(() -> declareTable("levels DOUBLE"))
                .hasMessageContaining("expected DOUBLE, found a repeated Protobuf field");
        assertThatThrownBy(() -> declareTable("parent VARCHAR"))
                .hasMessageContaining("found Protobuf message feed.Trade");
        assertThatThrownBy(() -> declareTable("a INT", FILES.toByteArray(), ""))
                .hasMessageContaining("which defines [feed.Empty, feed.Trade]");
        assertThatThrownBy(() -> declareTable("a INT", "syntax = \"proto3\";".getBytes(StandardCharsets.UTF_8), ""))
                .hasMessageContaining("--descriptor_set_out");
    }

    @Test
    void readsStandardTypesWhoseFilesTheRegistryOmits() throws Exception {
        DecoderComparison comparison = declareRegistryTable(
                "price ROW<currency_code VARCHAR, units BIGINT>, age ROW<seconds INT>, fee DECIMAL(9, 2) PATH '$.fee.value'",
                """
                dependency: ['google/type/money.proto', 'google/protobuf/duration.proto', 'google/type/decimal.proto']
                message_type { name: 'Order'
                  field { name: 'price' number: 1 type: TYPE_MESSAGE type_name: '.google.type.Money' }
                  field { name: 'age' number: 2 type_name: 'google.protobuf.Duration' }
                  field { name: 'fee' number: 3 type: TYPE_MESSAGE type_name: '.google.type.Decimal' } }""");
        byte[] record = HexFormat.of().parseHex("000000000700" + "0a070a03555344100c" + "12020805" + "1a050a03312e35");

        assertThat(comparison.decodeToText(record)).isEqualTo("USD|12|5|1.50");
        comparison.compareMutations(List.of(record));
    }

    @Test
    void readsStandardEnumWhoseFileTheRegistryOmits() throws Exception {
        DecoderComparison comparison = declareRegistryTable("weekday VARCHAR", """
                dependency: 'google/type/dayofweek.proto'
                message_type { name: 'Order'
                  field { name: 'weekday' number: 1 type: TYPE_ENUM type_name: '.google.type.DayOfWeek' } }""");

        assertThat(comparison.decodeToText(HexFormat.of().parseHex("0000000007000802")))
                .isEqualTo("TUESDAY");
    }

    @Test
    void rejectsRecordOnlyIfAColumnReadsAnUndefinedType() throws Exception {
        String file = """
                dependency: 'google/other/amount.proto'
                message_type { name: 'Order'
                  field { name: 'price' number: 1 type: TYPE_MESSAGE type_name: '.google.other.Amount' }
                  field { name: 'unit' number: 3 type: TYPE_ENUM type_name: '.google.other.Unit' }
                  field { name: 'id' number: 2 type: TYPE_INT32 } }""";
        byte[] record = HexFormat.of().parseHex("000000000700" + "0a020805" + "1003");

        assertThat(declareRegistryTable("price ROW<units INT>", file).decodeToText(record))
                .contains("google.other.Amount, which the schema does not define");
        assertThat(declareRegistryTable("unit VARCHAR", file).decodeToText(record))
                .contains("does not define");
        assertThat(declareRegistryTable("id INT", file).decodeToText(record)).isEqualTo("3");
    }

    @Test
    void rejectsMessageIndexOfAMapEntry() throws Exception {
        DecoderComparison comparison = declareRegistryTable("id INT", """
                message_type { name: 'Order'
                  field { name: 'tags' number: 1 label: LABEL_REPEATED type: TYPE_MESSAGE type_name: 'TagsEntry' }
                  nested_type { name: 'TagsEntry' options { map_entry: true }
                    field { name: 'key' number: 1 type: TYPE_STRING } field { name: 'value' number: 2 type: TYPE_STRING } }
                  nested_type { name: 'Leg' field { name: 'id' number: 1 type: TYPE_INT32 } } }""");

        assertThat(comparison.decodeToText(HexFormat.of().parseHex("00000000070400020803")))
                .isEqualTo("3");
        assertThat(comparison.decodeToText(HexFormat.of().parseHex("00000000070400000803")))
                .contains("Order.TagsEntry, which is the entry type of a map");
    }

    private static DecoderComparison declareRegistryTable(String columns, String file) throws IOException {
        FileDescriptorSet files = TextFormat.parse("file { syntax: 'proto3' " + file + "}", FileDescriptorSet.class);
        return new DecoderComparison(
                DecoderComparison.parseTable(
                        columns, "'format' = 'protobuf-confluent', 'schema-registry-url' = 'http://localhost'"),
                SchemaHistory.ofSchema(
                        7,
                        new SchemaHistory.WriterSchema(
                                "PROTOBUF", Base64.getEncoder().encodeToString(files.toByteArray()))));
    }

    private DecoderComparison declareTable(String columns) throws IOException {
        return declareTable(columns, FILES.toByteArray(), ", 'protobuf-message' = 'feed.Trade'");
    }

    private DecoderComparison declareTable(String columns, byte[] descriptors, String options) throws IOException {
        Path file = Files.write(directory.resolve("feed.desc"), descriptors);
        return new DecoderComparison(
                columns, "'format' = 'protobuf', 'protobuf-descriptor-file' = '" + file + "'" + options);
    }

    private static byte[] encodeTrades(String... texts) throws Exception {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String text : texts) {
            DynamicMessage.Builder message = DynamicMessage.newBuilder(getTradeType());
            TextFormat.merge(text, message);
            message.build().writeTo(bytes);
        }
        return bytes.toByteArray();
    }

    private static Descriptor getTradeType() throws DescriptorValidationException {
        List<FileDescriptor> files = new ArrayList<>();
        for (FileDescriptorProto file : FILES.getFileList()) {
            files.add(FileDescriptor.buildFrom(file, files.toArray(FileDescriptor[]::new)));
        }
        return files.getLast().findMessageTypeByName("Trade");
    }

    private static FileDescriptorSet buildFiles() {
        FileDescriptorSet.Builder files = FileDescriptorSet.newBuilder()
                .addFile(TimestampProto.getDescriptor().toProto())
                .addFile(WrappersProto.getDescriptor().toProto());
        try {
            TextFormat.merge("""
                    file { name: 'confluent/type/decimal.proto' package: 'confluent.type' syntax: 'proto3' message_type {
                      name: 'Decimal'
                      field { name: 'value' number: 1 type: TYPE_BYTES } field { name: 'scale' number: 3 type: TYPE_INT32 } } }
                    file { name: 'feed.proto' package: 'feed' syntax: 'proto3'
                      dependency: ['google/protobuf/timestamp.proto', 'google/protobuf/wrappers.proto', 'confluent/type/decimal.proto']
                      enum_type { name: 'Side' value { name: 'BUY' number: 0 } value { name: 'SELL' number: 1 } }
                      message_type { name: 'Empty' }
                      message_type { name: 'Trade' oneof_decl { name: 'venue' } oneof_decl { name: '_rank' }
                        nested_type { name: 'Leg' field { name: 'symbol' number: 2 type: TYPE_STRING } }
                        field { name: 'symbol' number: 1 type: TYPE_STRING }
                        field { name: 'price' number: 2 type: TYPE_MESSAGE type_name: '.confluent.type.Decimal' }
                        field { name: 'quantity' number: 3 type: TYPE_INT32 }
                        field { name: 'side' number: 4 type: TYPE_ENUM type_name: 'Side' }
                        field { name: 'fee' number: 5 type: TYPE_MESSAGE type_name: '.google.protobuf.DoubleValue' }
                        field { name: 'rank' number: 6 type: TYPE_FIXED32 proto3_optional: true oneof_index: 1 }
                        field { name: 'time' number: 7 type: TYPE_MESSAGE type_name: '.google.protobuf.Timestamp' }
                        field { name: 'id' number: 100000 type: TYPE_UINT64 }
                        field { name: 'levels' number: 9 type: TYPE_FLOAT label: LABEL_REPEATED }
                        field { name: 'text_price' number: 10 type: TYPE_STRING }
                        field { name: 'venue_id' number: 11 type: TYPE_SINT32 oneof_index: 0 }
                        field { name: 'venue_name' number: 12 type: TYPE_STRING oneof_index: 0 }
                        field { name: 'total' number: 8 type: TYPE_INT64 }
                        field { name: 'delta' number: 15 type: TYPE_SINT64 }
                        field { name: 'ratio' number: 16 type: TYPE_DOUBLE }
                        field { name: 'parent' number: 13 type: TYPE_MESSAGE type_name: 'Trade' }
                        field { name: 'fills' number: 14 type: TYPE_MESSAGE type_name: 'Trade' label: LABEL_REPEATED } } }
                    """, files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files.build();
    }
}
