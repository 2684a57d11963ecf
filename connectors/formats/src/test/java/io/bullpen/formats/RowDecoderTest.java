package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.reference.encoding.RowFormats;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the decoders with those of the reference, which use the Avro and Jackson libraries. */
class RowDecoderTest {

    @ParameterizedTest
    @EnumSource(names = {"JSON", "AVRO"})
    void matchesLibrariesOnValidAndMutatedRecords(DataFormat format) {
        for (int seed = 0; seed < 400; seed++) {
            RandomRows rows = new RandomRows(seed);
            DecoderComparison comparison = new DecoderComparison(rows.createResultTable(format));
            for (int i = 0; i < 20; i++) {
                Object[] row = rows.drawRow();
                byte[] record = RowFormats.encodeRow(row, rows.columns, format);
                assertThat(comparison.compareDecoders(record))
                        .as("seed %d", seed)
                        .isNull();
                for (int mutation = 0; mutation < 20; mutation++) {
                    comparison.compareDecoders(DecoderComparison.mutateRecord(record, rows.random));
                }
            }
        }
    }

    @Test
    void matchesJacksonOnEveryFormOfValue() {
        List<String> values = new ArrayList<>(List.of("""
                0 -0 -0.0 1. .5 01 +1 1.0 1.5 1e2 1E+2 100e-2 0.00005 -0.00005 0.000049999999999999999999 99999.99995 1e
                2147483648 -2147483648 9223372036854775807 9223372036854775808 -9223372036854775808 18446744073709551617
                184467440737.09551616 -184467440737.09551616 -922337203685.4775808 999999999999999999.999999999999999999
                -12345678901.23456789015 1234567890123456789.5 0.1234567890123456789012 99999.999949999999999999
                1e999999999 1e-999999999 0e999999999 1e99999999999 1e-99999999999 1e400 -1e-400 4.9e-324 NaN Infinity
                1799379600 1799379600123 1799379600123456 1799379600123456789 1740000000.25 1740000000250.5 1740000000.0 1.74000000025e9 -1.5 0.0
                1740000000.1234567891 9999999999.5 2027-01-08T01:02+0130 2027-01-08T01:02:03-05 2027-01-08T01:02+1
                2027-01-08T01:02+01: 2027-01-08T01:02UTC 2027-01-08+01
                12345678 12345678.9 123456789.5 999999999 123456789012345 1234567890123456 99999.9999 100000 1.2345678 1.5.2 1.5e1
                -1 31535999999 true false null [] {} [1,]
                [{"a":[null,"]"]}] {"a":1,} 2027-01-08 2027-02-29 2028-02-29T23:59 2027-01-08T24:00 1677-12-31T23:00-01:00
                2027-01-08T01:02:03.123456789+18:00 2027-01-08T01:02:03.1234567891 2027-01-08T01:02+18:01 2262-01-01
                1969-12-31T23:59:59.9999Z 2027-01-08Z \\u0031 \\ud83d\\ude00 \\ud83d\\n \\ude00 \\u00e9\\/\\u20AC \\x""".split("\\s")));
        values.addAll(List.of(
                "",
                "2027-01-08 01:02:03.5",
                "2027-01-08 01:02:03.5 +0000",
                "2027-01-08 01:02 UTC",
                "2027-01-08 01:02 ",
                "0." + "1".repeat(999),
                "0." + "1".repeat(1000),
                "[".repeat(999) + "]".repeat(999),
                "[".repeat(1000) + "]".repeat(1000)));
        for (SqlType type : List.of(
                SqlType.BOOLEAN,
                SqlType.INT,
                SqlType.BIGINT,
                SqlType.DOUBLE,
                SqlType.VARCHAR,
                SqlType.ofDecimal(9, 4),
                SqlType.ofDecimal(38, 10),
                SqlType.ofDecimal(38, 30),
                SqlType.ofTimestamp(0),
                SqlType.ofTimestamp(3),
                SqlType.ofTimestamp(9),
                SqlType.ofTime(0),
                SqlType.ofTime(6))) {
            for (Long unitNanos : Arrays.asList(null, 1_000L)) {
                DecoderComparison comparison = new DecoderComparison(RandomRows.createTable(
                        List.of(new Column("v", type, true), new Column("w", type, true)), DataFormat.JSON, unitNanos));
                for (String layout : List.of(
                        "{\"v\":#}",
                        "{\"V\":\"#\"}",
                        "\uFEFF {\n\"\\u0076\" :\t# } ",
                        "{\"other\":#}",
                        "{\"other\":\"#\"}",
                        "{\"v\":#,\"v\":null}",
                        "{\"v\":[],\"x\":0,\"v\":#}")) {
                    values.forEach(value -> comparison.compareDecoders(layout.replace("#", value)));
                }
            }
        }
    }

    @Test
    void explainsRejections() {
        List<Column> columns = List.of(new Column("t", SqlType.ofTimestamp(6), false));
        DecoderComparison json = new DecoderComparison(RandomRows.createTable(columns, DataFormat.JSON, null));
        assertThat(json.compareDecoders("{\"t\":1799379600}")).contains("\"t\"", "1799379600", "'timestamp-unit'");
        assertThat(json.compareDecoders("{\"t\":NaN}")).endsWith("expected a value, found \"NaN}\"");
        assertThat(json.compareDecoders("{}")).contains("NOT NULL");
        assertThat(json.compareDecoders("{\"t\" 1}")).contains("byte 5", "':'");
        assertThat(json.compareDecoders("{\"x\":".repeat(100_000))).contains("1000 levels");
        assertThat(json.compareDecoders("{\"x\":" + "9".repeat(1_000_000) + "}"))
                .contains("byte 5");
        assertThat(json.compareDecoders("{\"" + "x".repeat(50_001) + "\":1}")).contains("50000 characters");

        DecoderComparison avro = new DecoderComparison(
                RandomRows.createTable(List.of(new Column("s", SqlType.VARCHAR, false)), DataFormat.AVRO, null));
        assertThat(avro.compareDecoders(HexFormat.of().parseHex("8080808080800261")))
                .contains("but 1 remain");
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "AVRO"})
    void matchesLibrariesWhenValidAndMutatedRecordsAreDecodedTogether(DataFormat format) {
        for (int seed = 0; seed < 100; seed++) {
            RandomRows rows = new RandomRows(seed);
            DecoderComparison comparison = new DecoderComparison(rows.createResultTable(format));
            for (int i = 0; i < 3; i++) {
                comparison.compareManyRecords(() -> {
                    byte[] record = RowFormats.encodeRow(rows.drawRow(), rows.columns, format);
                    return rows.random.nextInt(4) == 0 ? DecoderComparison.mutateRecord(record, rows.random) : record;
                });
            }
        }
    }

    /** The kernels see only records with one layout, so each call has one column whose text varies. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INT",
                "BIGINT",
                "DECIMAL(9, 2)",
                "DECIMAL(18, 7)",
                "DOUBLE",
                "BOOLEAN",
                "TIMESTAMP(3)",
                "TIMESTAMP(9)"
            })
    void scansJsonValuesAsTheReferenceReadsThem(String type) {
        Random random = new Random(1);
        DecoderComparison comparison = new DecoderComparison("v " + type + ", missing INT", "'format' = 'json'");
        for (int batch = 0; batch < 60; batch++) {
            comparison.compareManyRecords(() -> {
                String digits = random.ints(1 + random.nextInt(random.nextInt(3) == 0 ? 22 : 3), 0, 10)
                        .mapToObj(String::valueOf)
                        .collect(Collectors.joining());
                long integer = random.nextLong() >> random.nextInt(random.nextInt(4) == 0 ? 0 : 44, Long.SIZE);
                String value = type.startsWith("TIME")
                        ? "\"2027-01-08T14:3%d:%02d.%sZ\""
                                .formatted(random.nextInt(40) / 39, random.nextInt(62), digits)
                        : type.equals("BOOLEAN")
                                ? String.valueOf(random.nextBoolean())
                                : integer + (random.nextInt(8) < (type.endsWith("INT") ? 1 : 7) ? "." + digits : "");
                byte[] record = ("{\"other\":[1], \"v\":" + (random.nextInt(20) == 0 ? "null" : value) + "}")
                        .getBytes(StandardCharsets.UTF_8);
                return random.nextInt(8) == 0 ? DecoderComparison.mutateRecord(record, random) : record;
            });
        }
    }

    /** Strings over three characters, one of them NUL, differ in few bits. Later rounds have longer strings. */
    @ParameterizedTest
    @EnumSource(names = {"JSON", "AVRO"})
    void distinguishesSimilarStringsWhileDictionariesGrowAndChange(DataFormat format) {
        List<Column> columns = List.of(new Column("s", SqlType.VARCHAR, true));
        DecoderComparison comparison = new DecoderComparison(RandomRows.createTable(columns, format, null));
        Random random = new Random(1);
        for (int round = 0; round < 400; round++) {
            int lengthBound = 5 + round % 200 / 12;
            if (round == 5 || round == 200) {
                comparison.vectors[0].setDictionary(new StringDictionary());
            } else if (round == 380) {
                comparison.vectors[0].setDictionary(StringDictionary.createUnindexed(0));
            }
            comparison.compareManyRecords(() -> {
                StringBuilder text = new StringBuilder();
                random.ints(random.nextInt(lengthBound), 0, 6).forEach(i -> text.append("\0\0\0\0aé".charAt(i)));
                Object[] row = {random.nextInt(5) == 0 ? null : text.toString()};
                return RowFormats.encodeRow(row, columns, format);
            });
        }
    }
}
