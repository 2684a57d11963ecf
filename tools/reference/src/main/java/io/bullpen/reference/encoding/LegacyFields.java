package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the fields of a record as release 0.1.0 did, whose columns were the top-level fields of JSON or Avro. */
final class LegacyFields {
    private LegacyFields() {}

    /** Returns the value of each column that {@code table} had in that release. */
    static List<@Nullable FieldValue> parseFields(byte[] bytes, StreamTable table, SchemaHistory history)
            throws IOException {
        List<Column> columns = IntStream.range(0, table.columns().size())
                .filter(history::isOriginalColumn)
                .mapToObj(table.columns()::get)
                .toList();
        if (table.format() == DataFormat.AVRO) {
            return new AvroRows().parseResult(bytes, columns);
        }
        if (!(JsonRows.parseRecord(bytes) instanceof FieldValue.Struct object)) {
            throw new IOException("the record is not an object");
        }
        List<@Nullable FieldValue> values = new ArrayList<>();
        for (Column column : columns) {
            FieldValue value = null;
            for (FieldValue.Member member : object.members()) {
                value = SourceDecoder.equalsIgnoringAsciiCase(member.name(), column.name()) ? member.value() : value;
            }
            values.add(
                    value != null && column.type().kind() == TypeKind.TIMESTAMP
                            ? convertTime(value, column.type().precision(), table.timestampUnitNanos())
                            : value);
        }
        return values;
    }

    private static FieldValue convertTime(FieldValue value, int precision, @Nullable Long unitNanos) {
        String numeral = ColumnValues.findNumeral(value);
        if (numeral == null) {
            return value instanceof FieldValue.Text(String text) && TimeValues.parseTimestamp(text) != null
                    ? value
                    : new FieldValue.Invalid();
        }
        try {
            long nanos = Math.multiplyExact(
                    new BigDecimal(numeral).longValueExact(),
                    unitNanos != null ? unitNanos : Math.powExact(10L, 9 - precision));
            return unitNanos == null && ColumnValues.isUnitError(nanos, 1970)
                    ? new FieldValue.Invalid()
                    : new FieldValue.Time(BigDecimal.valueOf(nanos));
        } catch (ArithmeticException | NumberFormatException _) {
            return new FieldValue.Invalid();
        }
    }
}
