package io.bullpen.console;

import io.bullpen.data.Column;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.SideRecord;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.ColumnSource.ArrayLength;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.ValueText;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the late and rejected records of one stream to text. */
final class SideRecordDecoder {
    private static final int MAX_TEXT_LENGTH = 500;

    private final StreamTable table;
    private final RowDecoder decoder;

    /** A record has {@code fields} if its value can be decoded, and otherwise a {@code rawValue}. */
    record Entry(
            String table,
            int partition,
            long offset,
            String reason,
            String detail,
            @Nullable String watermark,
            @Nullable Double latenessMillis,
            List<Field> fields,
            @Nullable String rawValue,
            long writeEpochMillis) {}

    record Field(String column, String text) {}

    SideRecordDecoder(StreamTable table, SchemaHistory history) {
        this.table = table;
        decoder = RowDecoder.create(table, history);
    }

    Entry decodeEntry(SideRecord record, long writeEpochMillis) {
        byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
        List<Field> fields = decodeFields(value);
        return new Entry(
                table.name(),
                record.partition(),
                record.offset(),
                record.reason(),
                record.detail(),
                record.watermark(),
                record.reason().equals("late") ? computeLatenessMillis(record) : null,
                fields,
                fields.isEmpty() ? formatRawValue(value) : null,
                writeEpochMillis);
    }

    private static double computeLatenessMillis(SideRecord record) {
        Duration lateness = Instant.EPOCH
                .plusNanos(record.parseLateTime())
                .until(Instant.parse(Objects.requireNonNull(record.watermark())));
        return lateness.toSeconds() * 1e3 + lateness.toNanosPart() / 1e6;
    }

    private List<Field> decodeFields(byte[] value) {
        Vector[] row = table.columns().stream()
                .map(column -> new Vector(column.type()))
                .toArray(Vector[]::new);
        for (Vector vector : row) {
            vector.reset(1);
        }
        if (decoder.decodeRow(value, 0, value.length, row, 0) != null) {
            return List.of();
        }
        return IntStream.range(0, row.length)
                .filter(index -> table.sources().get(index) instanceof ColumnSource.Field)
                .mapToObj(index -> new Field(table.columns().get(index).name(), formatColumn(row, index)))
                .toList();
    }

    private String formatColumn(Vector[] row, int index) {
        if (!table.sources().get(index).isArrayElement()) {
            return abbreviateText(formatValue(row[index], 0));
        }
        String name = table.columns().get(index).name();
        String lengthName = name.substring(0, name.indexOf(ArrayLength.ELEMENT_SUFFIX)) + ArrayLength.NAME_SUFFIX;
        Object length = row[table.columns().stream().map(Column::name).toList().indexOf(lengthName)].getObject(0);
        return abbreviateText(IntStream.range(0, length instanceof Number number ? number.intValue() : 0)
                .mapToObj(element -> formatValue(row[index], element))
                .collect(Collectors.joining(", ", "[", "]")));
    }

    private static String formatValue(Vector vector, int rowIndex) {
        Object value = vector.getObject(rowIndex);
        return value == null ? "NULL" : ValueText.formatValue(value, vector.getType());
    }

    private String formatRawValue(byte[] value) {
        return abbreviateText(
                table.format() == DataFormat.JSON
                        ? new String(value, StandardCharsets.UTF_8)
                        : "0x" + HexFormat.of().formatHex(value));
    }

    private static String abbreviateText(String text) {
        return text.length() <= MAX_TEXT_LENGTH
                ? text
                : "%s… (%d more characters)"
                        .formatted(text.substring(0, MAX_TEXT_LENGTH), text.length() - MAX_TEXT_LENGTH);
    }
}
