package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows of {@code body}'s format after the byte 0 and the ID of their schema.
 *
 * @param parserFactory takes a schema, and whether the lenient rules apply
 * @param resultHeaderLength the bytes before the body of a result; those after the ID are 0
 */
record ConfluentRows(ReferenceFormat body, BiFunction<String, Boolean, Parser> parserFactory, int resultHeaderLength)
        implements ReferenceFormat {
    private static final int BODY_START = 5;

    /** Returns -1 if {@code bytes} names no schema. */
    static int readSchemaId(byte[] bytes) {
        return bytes.length < BODY_START || bytes[0] != 0
                ? -1
                : ByteBuffer.wrap(bytes).getInt(1);
    }

    @Override
    public Parser createParser(StreamTable table, SchemaHistory history) {
        Map<Integer, Parser> parsers = new HashMap<>();
        return bytes -> {
            SchemaHistory.WriterSchema schema = history.schemas().get(readSchemaId(bytes));
            if (schema == null || !schema.type().equals(table.format().getRegistryType())) {
                throw new IOException("the record names no schema of its format");
            }
            return parsers.computeIfAbsent(
                            readSchemaId(bytes), _ -> parserFactory.apply(schema.text(), history.isLenient()))
                    .parseValue(Arrays.copyOfRange(bytes, BODY_START, bytes.length));
        };
    }

    @Override
    public byte[] encodeResult(@Nullable Object[] row, List<Column> columns, int schemaId) {
        byte[] encoded = body.encodeResult(row, columns, schemaId);
        return ByteBuffer.allocate(resultHeaderLength + encoded.length)
                .putInt(1, schemaId)
                .put(resultHeaderLength, encoded)
                .array();
    }

    @Override
    public List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException {
        return body.parseResult(
                Arrays.copyOfRange(bytes, Math.min(resultHeaderLength, bytes.length), bytes.length), columns);
    }
}
