package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reference's implementation of a {@link io.bullpen.plan.table.DataFormat}, on the format's usual library. */
interface RowFormat {
    /** Parses a whole record. An {@link IOException} means that it is malformed. */
    @FunctionalInterface
    interface Parser {
        @Nullable
        FieldValue parseValue(byte[] bytes) throws IOException;
    }

    static RowFormat of(DataFormat format) {
        return switch (format) {
            case JSON -> new JsonRows();
            case AVRO -> new AvroRows();
        };
    }

    Parser createParser(StreamTable table);

    byte[] encodeResult(@Nullable Object[] row, List<Column> columns);

    /** Returns the value of each of {@code columns} in a result record. */
    List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException;
}
