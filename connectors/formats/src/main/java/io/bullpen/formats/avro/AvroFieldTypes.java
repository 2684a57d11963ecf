package io.bullpen.formats.avro;

import io.bullpen.data.SqlType;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldType;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** Derives SQL types from Avro schemas. */
final class AvroFieldTypes {
    private AvroFieldTypes() {}

    /** {@code enclosing} names the records that contain the value. */
    static FieldType describeSchema(Schema schema, List<String> enclosing) {
        Long unitNanos = AvroSchemas.findUnitNanos(schema);
        if (unitNanos != null) {
            return new FieldType.Scalar(
                    unitNanos == EpochUnit.NANOS_PER_DAY
                            ? SqlType.DATE
                            : SqlType.ofTimestamp(9 - (int) Math.log10(unitNanos.doubleValue())));
        }
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
                && decimal.getScale() <= SqlType.MAX_DECIMAL_PRECISION) {
            return new FieldType.Scalar(SqlType.ofDecimal(
                    Math.min(decimal.getPrecision(), SqlType.MAX_DECIMAL_PRECISION), decimal.getScale()));
        }
        return switch (schema.getType()) {
            case BOOLEAN -> new FieldType.Scalar(SqlType.BOOLEAN);
            case INT -> new FieldType.Scalar(SqlType.INT);
            case LONG -> new FieldType.Scalar(SqlType.BIGINT);
            case FLOAT, DOUBLE -> new FieldType.Scalar(SqlType.DOUBLE);
            case STRING, ENUM -> new FieldType.Scalar(SqlType.VARCHAR);
            case ARRAY -> new FieldType.Array(describeSchema(schema.getElementType(), enclosing));
            case RECORD -> describeRecord(schema, enclosing);
            case UNION -> {
                int branch = AvroResolver.findValueBranch(schema.getTypes());
                yield branch < 0
                        ? new FieldType.Unsupported()
                        : describeSchema(schema.getTypes().get(branch), enclosing);
            }
            case BYTES, FIXED, MAP, NULL -> new FieldType.Unsupported();
        };
    }

    private static FieldType describeRecord(Schema schema, List<String> enclosing) {
        return FieldType.describeRow(
                schema.getFullName(),
                enclosing,
                schema.getFields(),
                Schema.Field::name,
                (field, path) -> describeSchema(field.schema(), path));
    }
}
