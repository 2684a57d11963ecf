package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** Derives the Avro schema of a table or a result from its columns. */
public final class AvroSchemas {
    private AvroSchemas() {}

    /** Returns the schema as JSON. Characters that Avro forbids in a name become underscores. */
    public static String formatSchema(String recordName, List<Column> columns) {
        Set<String> names = new HashSet<>();
        List<Schema.Field> fields = new ArrayList<>();
        for (Column column : columns) {
            String name = toAvroName(column.name());
            while (!names.add(name)) {
                name += "_" + fields.size();
            }
            Schema type = createSchema(column.type());
            fields.add(new Schema.Field(
                    name, column.nullable() ? Schema.createUnion(Schema.create(Schema.Type.NULL), type) : type));
        }
        return Schema.createRecord(toAvroName(recordName), null, "bullpen", false, fields)
                .toString();
    }

    /** Returns the unit in which Avro counts a TIMESTAMP of the given type. */
    static long getUnitNanos(SqlType type) {
        return type.precision() <= 3 ? 1_000_000 : type.precision() <= 6 ? 1_000 : 1;
    }

    private static String toAvroName(String name) {
        return name.replaceAll("\\W|^(?=\\d|$)", "_");
    }

    private static Schema createSchema(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
            case INT -> Schema.create(Schema.Type.INT);
            case BIGINT, INTERVAL -> Schema.create(Schema.Type.LONG);
            case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
            case VARCHAR -> Schema.create(Schema.Type.STRING);
            case DECIMAL ->
                LogicalTypes.decimal(type.precision(), type.scale()).addToSchema(Schema.create(Schema.Type.BYTES));
            case TIMESTAMP -> getTimestampType(type).addToSchema(Schema.create(Schema.Type.LONG));
        };
    }

    private static LogicalType getTimestampType(SqlType type) {
        return switch ((int) getUnitNanos(type)) {
            case 1 -> LogicalTypes.timestampNanos();
            case 1_000 -> LogicalTypes.timestampMicros();
            default -> LogicalTypes.timestampMillis();
        };
    }
}
