package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.reference.encoding.RowFormats;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowEncoderTest {
    private static final int ROW_COUNT = 400;

    @ParameterizedTest
    @EnumSource
    void matchesLibrariesOnRandomRows(DataFormat format) {
        for (int seed = 0; seed < 300; seed++) {
            RandomRows rows = new RandomRows(seed);
            Vector[] vectors = RandomRows.createVectors(rows.columns, ROW_COUNT);
            int[] selected = IntStream.range(0, ROW_COUNT)
                    .filter(_ -> rows.random.nextInt(4) > 0)
                    .toArray();
            int[] partitions = rows.random.ints(ROW_COUNT, 0, 2).toArray();
            ByteWriter[] expected = {new ByteWriter(), new ByteWriter()};
            for (int row : selected) {
                Object[] values = rows.drawRow();
                for (int i = 0; i < values.length; i++) {
                    vectors[i].getWords()[row] = rows.random.nextLong();
                    vectors[i].setObject(row, values[i]);
                }
                EncodedRecords.appendRecord(
                        expected[partitions[row]],
                        null,
                        ByteSlice.of(RowFormats.encodeRow(values, rows.columns, format)));
            }
            ByteWriter[] actual = {new ByteWriter(0), new ByteWriter(0)};
            RowEncoder.create(format, rows.columns, List.of())
                    .encodeRows(new Vector[0], vectors, selected, selected.length, partitions, actual);
            assertSameBytes(actual, expected, seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void completesPrefixesToTheSameBytesAsWholeRecords(DataFormat format) {
        for (int seed = 0; seed < 100; seed++) {
            RandomRows rows = new RandomRows(seed);
            Vector[] vectors = RandomRows.createVectors(rows.columns, ROW_COUNT);
            for (int row = 0; row < ROW_COUNT; row++) {
                Object[] values = rows.drawRow();
                for (int i = 0; i < values.length; i++) {
                    vectors[i].setObject(row, values[i]);
                }
            }
            Vector[] keys = Arrays.copyOf(vectors, rows.random.nextInt(2));
            int leadingCount = 1 + rows.random.nextInt(vectors.length);
            int[] selected = rows.random.ints(ROW_COUNT, 0, ROW_COUNT).toArray();
            RowEncoder encoder = RowEncoder.create(
                    format,
                    rows.columns,
                    Arrays.stream(keys).map(Vector::getType).toList());
            // The partitions form short runs or long ones.
            int[] partitions = seed % 2 == 0
                    ? null
                    : rows.random
                            .ints(ROW_COUNT, 0, seed % 4 == 1 ? 2 : 30)
                            .map(Integer::signum)
                            .toArray();
            ByteWriter[] expected = {new ByteWriter(), new ByteWriter()};
            encoder.encodeRows(keys, vectors, selected, ROW_COUNT, partitions, expected);

            RecordPrefixes prefixes = new RecordPrefixes();
            Vector[] leading = Stream.concat(Arrays.stream(keys), Arrays.stream(vectors, 0, leadingCount))
                    .toArray(Vector[]::new);
            RowEncoder.create(
                            format,
                            -1,
                            rows.columns,
                            Arrays.stream(keys).map(Vector::getType).toList())
                    .createPrefixEncoder(leadingCount)
                    .encodePrefixes(leading, ROW_COUNT, prefixes);
            Vector[] suffix = RandomRows.createVectors(rows.columns.subList(leadingCount, vectors.length), ROW_COUNT);
            for (int i = 0; i < suffix.length; i++) {
                suffix[i].gather(vectors[leadingCount + i], selected, ROW_COUNT);
            }
            ByteWriter[] actual = {new ByteWriter(0), new ByteWriter(0)};
            int[] selectedPartitions = partitions == null
                    ? null
                    : Arrays.stream(selected).map(row -> partitions[row]).toArray();
            encoder.createSuffixEncoder(leadingCount)
                    .completePrefixes(prefixes, selected, suffix, ROW_COUNT, selectedPartitions, actual);
            assertSameBytes(actual, expected, seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void readsResultsBack(DataFormat format) {
        for (int seed = 0; seed < 200; seed++) {
            RandomRows rows = new RandomRows(seed);
            Object[] row = rows.drawRow();
            byte[] record = RowFormats.encodeRow(row, rows.columns, format);
            Vector[] vectors = RandomRows.createVectors(rows.columns, 1);
            assertThat(RowDecoder.createForResults(format, rows.columns)
                            .decodeRow(record, 0, record.length, vectors, 0))
                    .isNull();
            assertThat(Arrays.stream(vectors).map(vector -> vector.getObject(0)).toArray())
                    .as("seed %d", seed)
                    .isEqualTo(row);
            assertThat(RowFormats.describeRow(record, rows.columns, format))
                    .startsWith(RowFormats.formatJson(row, rows.columns));
        }
    }

    @ParameterizedTest
    @EnumSource
    void readsBackTimestampsOutsideTheRangeOfInput(DataFormat format) {
        for (SqlType type :
                List.of(SqlType.ofTimestamp(9), SqlType.ofTimestamp(6), SqlType.ofTimestamp(0), SqlType.DATE)) {
            List<Column> columns = List.of(new Column("valid_to", type, true));
            for (long limitNanos : List.of(Long.MIN_VALUE, Long.MAX_VALUE)) {
                long timeNanos = limitNanos - limitNanos % type.getResolutionNanos();
                byte[] record = RowFormats.encodeRow(new Object[] {timeNanos}, columns, format);
                Vector[] vectors = RandomRows.createVectors(columns, 1);
                assertThat(RowDecoder.createForResults(format, columns).decodeRow(record, 0, record.length, vectors, 0))
                        .isNull();
                assertThat(vectors[0].getObject(0)).isEqualTo(timeNanos);
            }
        }
    }

    @Test
    void joinsEscapedKeyValues() {
        Vector[] keys = {
            Vector.of(SqlType.VARCHAR, Arrays.asList("a long \"key\"|\\", "", null)),
            Vector.of(SqlType.ofDecimal(5, 2), Arrays.asList(new BigDecimal("-0.5"), null, null)),
            Vector.of(SqlType.ofTimestamp(3), Arrays.asList(null, -1_000_000L, null))
        };
        ByteWriter expected = new ByteWriter();
        for (String key : List.of("a long \"key\"\\|\\\\|-0.50|", "\\e||1969-12-31T23:59:59.999Z", "||")) {
            EncodedRecords.appendRecord(expected, ByteSlice.ofUtf8(key), ByteSlice.ofUtf8("{\"n\":7}"));
        }
        ByteWriter actual = new ByteWriter();
        RowEncoder.create(
                        DataFormat.JSON,
                        List.of(new Column("n", SqlType.INT, false)),
                        Arrays.stream(keys).map(Vector::getType).toList())
                .encodeRows(
                        keys,
                        new Vector[] {Vector.of(SqlType.INT, List.of(7L, 7L, 7L))},
                        new int[] {0, 1, 2},
                        3,
                        actual);
        assertThat(actual.toSlice().decodeUtf8()).isEqualTo(expected.toSlice().decodeUtf8());
    }

    @Test
    void describesRecordsWithAValidSchema() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            RandomRows rows = new RandomRows(seed);
            Schema schema = new Schema.Parser()
                    .parse(RecordFormat.of(DataFormat.AVRO).formatResultSchema("1 bar", rows.columns));
            BinaryDecoder decoder = DecoderFactory.get()
                    .binaryDecoder(RowFormats.encodeRow(rows.drawRow(), rows.columns, DataFormat.AVRO), null);
            new GenericDatumReader<>(schema).read(null, decoder);
            assertThat(decoder.isEnd()).as("seed %d", seed).isTrue();
        }
    }

    private static void assertSameBytes(ByteWriter[] actual, ByteWriter[] expected, int seed) {
        for (int i = 0; i < actual.length; i++) {
            assertThat(actual[i].toSlice().copyBytes())
                    .as("seed %d", seed)
                    .isEqualTo(expected[i].toSlice().copyBytes());
        }
    }
}
