package io.bullpen.reference.encoding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Rows as JSON objects. */
final class JsonRows implements ReferenceFormat {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    @Override
    public Parser createParser(StreamTable table, SchemaHistory history) {
        return JsonRows::parseRecord;
    }

    @Override
    public byte[] encodeResult(@Nullable Object[] row, List<Column> columns, int schemaId) {
        return formatRow(row, columns).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException {
        FieldValue object = parseRecord(bytes);
        List<@Nullable FieldValue> values = new ArrayList<>();
        for (Column column : columns) {
            values.add(SourceDecoder.findMember(object, new PathStep.Member(column.name(), true)));
        }
        return values;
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
            case TIMESTAMP -> TimeValues.formatTimestamp((Long) value, type) + (type.isTimestamp() ? "Z" : "");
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

    static FieldValue parseRecord(byte[] bytes) throws IOException {
        String text = ColumnValues.decodeUtf8(bytes);
        try (JsonParser parser = FACTORY.createParser(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text)) {
            FieldValue value = parser.nextToken() == null ? null : parseValue(parser, 0);
            if (value == null || parser.nextToken() != null) {
                throw new IOException("the record is not one JSON object or array");
            }
            return value;
        }
    }

    private static @Nullable FieldValue parseValue(JsonParser parser, int depth) throws IOException {
        if (depth > PathStep.MAX_COUNT) {
            skipValue(parser);
            return new FieldValue.Invalid();
        }
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                List<FieldValue.Member> members = new ArrayList<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    members.add(new FieldValue.Member(name, parseValue(parser, depth + 1)));
                }
                yield new FieldValue.Struct(members, false);
            }
            case START_ARRAY -> {
                List<@Nullable FieldValue> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(parseValue(parser, depth + 1));
                }
                yield new FieldValue.Sequence(elements);
            }
            case VALUE_STRING ->
                parser.getText().codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)
                        ? new FieldValue.Invalid()
                        : new FieldValue.Text(parser.getText());
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
                skipValue(parser);
                yield new FieldValue.Numeral(parser.getText());
            }
            case VALUE_TRUE, VALUE_FALSE -> new FieldValue.Flag(parser.getBooleanValue());
            default -> null;
        };
    }

    /** Checks every number in the current value, because Jackson's own length limit misses a digit in some forms. */
    private static void skipValue(JsonParser parser) throws IOException {
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            if (token.isNumeric() && !ColumnValues.fitsDigitLimit(parser.getText())) {
                throw new IOException("a number has more than " + ColumnValues.MAX_DIGIT_COUNT + " digits");
            }
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (depth == 0) {
                return;
            }
        }
    }
}
