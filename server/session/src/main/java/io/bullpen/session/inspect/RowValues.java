package io.bullpen.session.inspect;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.sql.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares and prints boxed rows. */
final class RowValues {
    private RowValues() {}

    /** Returns values that are equal if those of SQL are, whatever the type of a number, its scale or the sign of a zero. */
    static List<@Nullable Object> normalizeValues(List<@Nullable Object> values) {
        List<@Nullable Object> normalized = new ArrayList<>(values.size());
        for (Object value : values) {
            if (value instanceof BigDecimal decimal) {
                normalized.add(normalizeNumber(decimal));
            } else {
                normalized.add(value instanceof Double number ? normalizeNumber(BigDecimal.valueOf(number)) : value);
            }
        }
        return normalized;
    }

    private static Object normalizeNumber(BigDecimal number) {
        long integer = number.longValue();
        return number.compareTo(BigDecimal.valueOf(integer)) == 0 ? (Object) integer : number.stripTrailingZeros();
    }

    /** Formats the first values of {@code row} as a JSON object. */
    static String formatJson(List<Column> columns, List<@Nullable Object> row) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            Object value = row.get(index);
            boolean isTime = column.type().kind() == TypeKind.TIMESTAMP;
            json.putPOJO(column.name(), isTime && value != null ? ValueText.formatValue(value, column.type()) : value);
        }
        return json.toString();
    }
}
