package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.TextFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The records that release 0.2.0 may have read keep its rules. */
class LenientInputTest {
    private static final SchemaHistory UPGRADED = SchemaHistory.EMPTY.withLenientEnd(List.of(0L));

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            v INT => {"type":"bytes","logicalType":"decimal","precision":2,"scale":4} => 0232 => 2 => .*found Avro decimal
            v INT => {"type":"bytes","logicalType":"big-decimal"}                     => 0232 => 2 => .*found Avro big-decimal
            w INT => {"type":"array","items":"null"}                                  => 0800 => a field of type array.* => null
            """)
    void opensAStoredTableUnderBothRules(String column, String type, String hex, String earlier, String later) {
        StreamTable table = DecoderComparison.parseTable(column, """
                'format' = 'avro', 'avro-schema' = '{"type":"record","name":"R","fields":[{"name":"v","type":%s}]}'
                """.formatted(type));
        byte[] record = HexFormat.of().parseHex(hex);

        assertThat(new DecoderComparison(table, UPGRADED.withLenientEnd(null)).decodeToText(record))
                .matches(earlier);
        assertThat(new DecoderComparison(table, UPGRADED).decodeToText(record)).matches(later);
    }

    @ParameterizedTest
    @CsvSource({
        "v ROW<units INT>, money, TYPE_MESSAGE, Money, 0a02100c, null",
        "v VARCHAR, month, TYPE_ENUM, Month, 0805, 5"
    })
    void readsOmittedProtobufType(String column, String file, String kind, String name, String hex, String expected)
            throws IOException {
        FileDescriptorSet files = TextFormat.parse("""
                file { syntax: 'proto3' dependency: 'google/type/%s.proto'
                  message_type { name: 'R' field { name: 'v' number: 1 type: %s type_name: '.google.type.%s' } } }
                """.formatted(file, kind, name), FileDescriptorSet.class);
        var schema =
                new SchemaHistory.WriterSchema("PROTOBUF", Base64.getEncoder().encodeToString(files.toByteArray()));
        var comparison = new DecoderComparison(
                DecoderComparison.parseTable(
                        column, "'format' = 'protobuf-confluent', 'schema-registry-url' = 'http://localhost'"),
                SchemaHistory.ofSchema(7, schema).withLenientEnd(null));

        assertThat(comparison.decodeToText(HexFormat.of().parseHex("000000000700" + hex)))
                .isEqualTo(expected);
    }
}
