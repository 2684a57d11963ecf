package io.bullpen.reference.encoding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rows as JSON objects. */
final class JsonRows {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final int MAX_DIGIT_COUNT = FACTORY.streamReadConstraints().getMaxNumberLength();
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?");
    private static final long END_OF_1970_NANOS = Duration.ofDays(365).toNanos();

    private record Field(JsonToken token, String text) {
        boolean isNumber() {
            return token.isNumeric() || (NUMBER.matcher(text).matches() && fitsDigitLimit(text));
        }
    }

    private JsonRows() {}

    static @Nullable Object[] decodeRow(byte[] bytes, StreamTable table) throws IOException {
        String text = ColumnValues.decodeUtf8(bytes);
        Map<String, Field> fields = parseFields(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
        @Nullable Object[] row = new Object[table.columns().size()];
        for (int index = 0; index < row.length; index++) {
            Column column = table.columns().get(index);
            Field field = fields.get(foldAsciiCase(column.name()));
            if (field == null || field.token() == JsonToken.VALUE_NULL) {
                ColumnValues.checkValue(column.nullable(), column);
            } else {
                row[index] = convertField(field, column, table.timestampUnitNanos());
            }
        }
        return row;
    }

    static String formatRow(@Nullable Object[] row, List<Column> columns) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int index = 0; index < row.length; index++) {
            object.add(quoteText(columns.get(index).name()) + ":"
                    + formatField(row[index], columns.get(index).type()));
        }
        return object.toString();
    }

    /** Returns the text of a value, without quotes or escapes. */
    static String formatValue(Object value, SqlType type) {
        return switch (type.kind()) {
            case DECIMAL -> ((BigDecimal) value).toPlainString();
            case TIMESTAMP -> TimeValues.formatTimestamp((Long) value, type.precision()) + "Z";
            default -> value.toString();
        };
    }

    private static String formatField(@Nullable Object value, SqlType type) {
        if (value == null) {
            return "null";
        }
        String text = formatValue(value, type);
        return type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.TIMESTAMP ? quoteText(text) : text;
    }

    private static String quoteText(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(text, quoted);
        return quoted.append('"').toString();
    }

    private static Map<String, Field> parseFields(String text) throws IOException {
        Map<String, Field> fields = new HashMap<>();
        try (JsonParser parser = FACTORY.createParser(text)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IOException("the record is not a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                fields.put(foldAsciiCase(name), new Field(parser.nextToken(), parser.getText()));
                skipValue(parser);
            }
            if (parser.nextToken() != null) {
                throw new IOException("the record has text after its JSON object");
            }
        }
        return fields;
    }

    /** Checks every number in the current value, because Jackson's own length limit misses a digit in some forms. */
    private static void skipValue(JsonParser parser) throws IOException {
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            if (token.isNumeric() && parser.getTextLength() > MAX_DIGIT_COUNT && !fitsDigitLimit(parser.getText())) {
                throw new IOException("a number has more than " + MAX_DIGIT_COUNT + " digits");
            }
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (depth == 0) {
                return;
            }
        }
    }

    private static boolean fitsDigitLimit(String number) {
        return number.chars().filter(Character::isDigit).count() <= MAX_DIGIT_COUNT;
    }

    private static Object convertField(Field field, Column column, @Nullable Long unitNanos) throws IOException {
        String text = field.text();
        ColumnValues.checkValue(hasForm(field, column.type().kind()), column);
        try {
            return switch (column.type().kind()) {
                case BOOLEAN -> Boolean.valueOf(text);
                case VARCHAR -> text;
                case INT, BIGINT, DECIMAL, INTERVAL -> ColumnValues.convertNumber(new BigDecimal(text), column);
                case DOUBLE -> ColumnValues.convertDouble(Double.parseDouble(text), column);
                case TIMESTAMP ->
                    ColumnValues.convertTimestamp(
                            field.isNumber() ? parseEpoch(text, column, unitNanos) : TimeValues.parseTimestamp(text),
                            column);
            };
        } catch (NumberFormatException failure) {
            throw new IOException("the exponent of %s is out of range".formatted(text), failure);
        }
    }

    private static boolean hasForm(Field field, TypeKind kind) {
        return switch (kind) {
            case BOOLEAN -> field.token().isBoolean();
            case VARCHAR ->
                field.token() == JsonToken.VALUE_STRING
                        && field.text()
                                .codePoints()
                                .noneMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE);
            case INT, BIGINT, DECIMAL, DOUBLE, INTERVAL -> field.isNumber();
            case TIMESTAMP -> field.token() == JsonToken.VALUE_STRING || field.isNumber();
        };
    }

    private static @Nullable Long parseEpoch(String text, Column column, @Nullable Long unitNanos) throws IOException {
        long epoch = (Long)
                ColumnValues.convertNumber(new BigDecimal(text), new Column(column.name(), SqlType.BIGINT, false));
        if (unitNanos != null) {
            return ColumnValues.convertEpoch(epoch, unitNanos);
        }
        Long nanos = ColumnValues.convertEpoch(
                epoch, Math.powExact(10L, 9 - column.type().precision()));
        return nanos != null && nanos >= 0 && nanos < END_OF_1970_NANOS ? null : nanos;
    }

    private static String foldAsciiCase(String name) {
        char[] characters = name.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            if (characters[index] <= 'Z') {
                characters[index] = Character.toLowerCase(characters[index]);
            }
        }
        return new String(characters);
    }
}
