package io.bullpen.session.read;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.sql.ValueText;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the JSON results of a query in which a column has changed its type. A record does not identify the definition that wrote
 * it, so such a column is converted from its JSON value, and is NULL if the current type has no such value.
 */
final class ConvertingDecoder {
    private static final JsonFactory JSON = new JsonFactory();

    private final List<Column> columns;
    private final Set<String> changedNames;
    private final ResultDecoder unchangedColumns;

    ConvertingDecoder(List<Column> columns, Set<String> changedNames) {
        this.columns = columns;
        this.changedNames = changedNames;
        unchangedColumns = new ResultDecoder(
                columns.stream()
                        .filter(column -> !changedNames.contains(column.name()))
                        .toList(),
                DataFormat.JSON);
    }

    /** Stores the values in {@code row} of {@code targets}. */
    void decodeInto(RecordValues values, Vector[] targets, int firstRow) {
        for (int index = 0; index < values.getCount(); index++) {
            List<@Nullable Object> row =
                    decodeRow(new ByteSlice(values.getArray(), values.getOffset(index), values.getLength(index)));
            for (int column = 0; column < targets.length; column++) {
                targets[column].ensureCapacity(firstRow + index + 1);
                targets[column].setObject(firstRow + index, row.get(column));
            }
        }
    }

    private List<@Nullable Object> decodeRow(ByteSlice value) {
        List<@Nullable Object> row = unchangedColumns.decodeRow(value);
        Map<String, Member> members = readChangedMembers(value);
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (changedNames.contains(column.name())) {
                Member member = members.get(column.name());
                row.add(index, member == null ? null : member.convertValue(column.type()));
            }
        }
        return row;
    }

    private Map<String, Member> readChangedMembers(ByteSlice value) {
        Map<String, Member> members = new HashMap<>();
        try (JsonParser parser = JSON.createParser(value.array(), value.offset(), value.length())) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue()
                        && token != JsonToken.VALUE_NULL
                        && changedNames.contains(parser.currentName())) {
                    members.put(parser.currentName(), new Member(token, parser.getText()));
                }
            }
        } catch (IOException failure) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED, "a record of the result topic is not JSON: " + failure.getMessage());
        }
        return members;
    }

    private record Member(JsonToken token, String text) {
        @Nullable
        Object convertValue(SqlType type) {
            String number = token.isBoolean() ? (token == JsonToken.VALUE_TRUE ? "1" : "0") : text;
            try {
                return switch (type.kind()) {
                    case VARCHAR -> token.isBoolean() ? text.toUpperCase(Locale.ROOT) : text;
                    case BOOLEAN ->
                        token.isNumeric()
                                ? (Object) (ValueText.parseNumber(text).signum() != 0)
                                : ValueText.parseValue(text, type);
                    case INT, BIGINT, INTERVAL ->
                        ValueText.parseValue(
                                ValueText.parseNumber(number).toBigInteger().toString(), type);
                    case DOUBLE, DECIMAL -> ValueText.parseValue(number, type);
                    case TIMESTAMP -> ValueText.parseValue(text, type);
                };
            } catch (QueryException _) {
                return null;
            }
        }
    }
}
