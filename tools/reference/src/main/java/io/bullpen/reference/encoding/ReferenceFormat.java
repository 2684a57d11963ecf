package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reference's implementation of a {@link io.bullpen.plan.table.DataFormat}, on the format's usual library. */
interface ReferenceFormat {
    /** Parses a whole record. An {@link IOException} means that it is malformed. */
    @FunctionalInterface
    interface Parser {
        @Nullable
        FieldValue parseValue(byte[] bytes) throws IOException;
    }

    static ReferenceFormat of(DataFormat format) {
        return switch (format) {
            case JSON -> new JsonRows();
            case AVRO -> new AvroRows();
            case PROTOBUF -> new ProtobufRows();
            case AVRO_CONFLUENT -> new ConfluentRows(new AvroRows(), AvroValues::createParser, 5);
            case PROTOBUF_CONFLUENT -> new ConfluentRows(new ProtobufRows(), ProtobufRows::createIndexedParser, 6);
        };
    }

    Parser createParser(StreamTable table, SchemaHistory history);

    byte[] encodeResult(@Nullable Object[] row, List<Column> columns, int schemaId);

    /** Returns the value of each of {@code columns} in a result record. */
    List<@Nullable FieldValue> parseResult(byte[] bytes, List<Column> columns) throws IOException;
}
