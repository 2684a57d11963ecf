package io.bullpen.formats.avro;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.ScalarKind;
import io.bullpen.formats.SchemaNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Parses Avro schemas, and derives that of a table or a result from its columns. */
final class AvroSchemas {
    private AvroSchemas() {}

    /** Parses the last of {@code texts}, which can use the named types of the others. */
    static Schema parseSchema(List<String> texts) {
        try {
            Schema.Parser parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
            return texts.stream().map(parser::parse).toList().getLast();
        } catch (RuntimeException e) {
            // The library reports an undefined name with a NullPointerException.
            throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, "the Avro schema is invalid: " + e.getMessage());
        }
    }

    /**
     * Returns the schema as JSON. Characters that Avro forbids in a name become underscores.
     *
     * @param timestampUnitNanos null for the unit of each column's precision
     */
    static String formatSchema(String recordName, List<Column> columns, @Nullable Long timestampUnitNanos) {
        List<String> names = SchemaNames.listFieldNames(columns);
        List<Schema.Field> fields = new ArrayList<>();
        for (Column column : columns) {
            String name = names.get(fields.size());
            Schema type = createSchema(column.type(), timestampUnitNanos);
            fields.add(new Schema.Field(
                    name, column.nullable() ? Schema.createUnion(Schema.create(Schema.Type.NULL), type) : type));
        }
        return Schema.createRecord(SchemaNames.toIdentifier(recordName), null, "bullpen", false, fields)
                .toString();
    }

    /** Is {@link #findUnitNanos(Schema)} for a column of {@code type}. Any column but a TIME reads a time of day as its integer. */
    static @Nullable Long findUnitNanos(Schema schema, SqlType type) {
        return switch (schema.getLogicalType()) {
            case LogicalTypes.TimeMillis _ when type.isTime() -> 1_000_000L;
            case LogicalTypes.TimeMicros _ when type.isTime() -> 1_000L;
            case null, default -> findUnitNanos(schema);
        };
    }

    /** Returns the unit of a date or timestamp schema, or null for any other. */
    static @Nullable Long findUnitNanos(Schema schema) {
        LogicalType logicalType = schema.getLogicalType();
        return switch (logicalType == null ? "" : logicalType.getName()) {
            case "date" -> EpochUnit.NANOS_PER_DAY;
            case "timestamp-millis", "local-timestamp-millis" -> 1_000_000L;
            case "timestamp-micros", "local-timestamp-micros" -> 1_000L;
            case "timestamp-nanos", "local-timestamp-nanos" -> 1L;
            default -> null;
        };
    }

    /**
     * Returns the scale of a decimal schema, or null for any other. The library ignores a decimal whose precision is absent or
     * below its scale, as connectors write for databases that allow it, but the scale alone determines the value.
     */
    static @Nullable Integer findDecimalScale(Schema schema) {
        String scale = Objects.toString(schema.getObjectProp("scale"), "0");
        return isBinary(schema) && "decimal".equals(findAnnotation(schema)) && scale.matches("-?\\d{1,9}")
                ? Integer.valueOf(scale)
                : null;
    }

    /** Returns the name of the logical type in Avro or in Kafka Connect, even if the library ignores it. */
    static @Nullable String findAnnotation(JsonProperties properties) {
        String name = properties.getProp(LogicalType.LOGICAL_TYPE_PROP);
        return name != null ? name : properties.getProp("connect.name");
    }

    static boolean isBinary(Schema schema) {
        return schema.getType() == Schema.Type.BYTES || schema.getType() == Schema.Type.FIXED;
    }

    /** Removes each annotation of a binary schema, except a decimal that the library accepts. */
    static Schema removeIgnoredAnnotation(Schema schema) {
        if (!isBinary(schema) || schema.getLogicalType() instanceof LogicalTypes.Decimal) {
            return schema;
        }
        return schema.getType() == Schema.Type.BYTES
                ? Schema.create(Schema.Type.BYTES)
                : Schema.createFixed("Unannotated", null, null, schema.getFixedSize());
    }

    /** Returns null unless {@code schema} is a scalar with a known meaning. */
    static @Nullable ScalarKind findScalarKind(Schema schema) {
        return switch (schema.getType()) {
            case BOOLEAN -> ScalarKind.BOOLEAN;
            case INT, LONG -> findUnitNanos(schema) == null ? ScalarKind.INTEGER : ScalarKind.TIMESTAMP;
            case FLOAT, DOUBLE -> ScalarKind.FLOATING_POINT;
            case STRING, ENUM -> ScalarKind.TEXT;
            case BYTES, FIXED -> {
                if (findAnnotation(schema) == null) {
                    yield ScalarKind.TEXT;
                }
                yield findDecimalScale(schema) == null ? null : ScalarKind.DECIMAL;
            }
            case RECORD, ARRAY, MAP, UNION, NULL -> null;
        };
    }

    /** Returns the unit in which Avro counts a TIMESTAMP of the given type. */
    static long getUnitNanos(SqlType type) {
        if (type.isDate()) {
            return EpochUnit.NANOS_PER_DAY;
        }
        return type.getFractionDigits() <= 3 ? 1_000_000 : type.getFractionDigits() <= 6 ? 1_000 : 1;
    }

    static Schema createSchema(SqlType type, @Nullable Long timestampUnitNanos) {
        return switch (type.kind()) {
            case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
            case INT -> Schema.create(Schema.Type.INT);
            case BIGINT, INTERVAL -> Schema.create(Schema.Type.LONG);
            case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
            case VARCHAR -> Schema.create(Schema.Type.STRING);
            case DECIMAL ->
                LogicalTypes.decimal(type.precision(), type.scale()).addToSchema(Schema.create(Schema.Type.BYTES));
            case TIMESTAMP ->
                type.isDate()
                        ? LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT))
                        : type.isTime()
                                ? createTimeSchema(type)
                                : createTimestampSchema(
                                        Objects.requireNonNullElse(timestampUnitNanos, getUnitNanos(type)));
        };
    }

    private static Schema createTimeSchema(SqlType type) {
        return type.getFractionDigits() <= 3
                ? LogicalTypes.timeMillis().addToSchema(Schema.create(Schema.Type.INT))
                : LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
    }

    private static Schema createTimestampSchema(long unitNanos) {
        Schema epoch = Schema.create(Schema.Type.LONG);
        return switch ((int) unitNanos) {
            case 1 -> LogicalTypes.timestampNanos().addToSchema(epoch);
            case 1_000 -> LogicalTypes.timestampMicros().addToSchema(epoch);
            case 1_000_000 -> LogicalTypes.timestampMillis().addToSchema(epoch);
            default -> epoch;
        };
    }
}
