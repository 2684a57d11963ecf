package io.bullpen.formats.avro;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.FieldWriter;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** One Avro record per value, with the schema in {@code 'avro-schema'}, or else the one that the columns imply. */
public final class AvroFormat implements RecordFormat {
    @Override
    public DataFormat getName() {
        return DataFormat.AVRO;
    }

    @Override
    public RecordParser createParser(StreamTable table, SchemaHistory history, Selection selection) {
        String declared = table.options().get(FormatOptions.AVRO_SCHEMA);
        if (declared == null) {
            if (!(selection instanceof Selection.Members(var members))
                    || !members.stream().allMatch(member -> member.selection() instanceof Selection.Value)) {
                throw new QueryException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "table \"%s\" has nested columns; give the producer's schema in 'avro-schema'"
                                .formatted(table.name()));
            }
            return createPositionalParser(
                    selection.listReaders(),
                    reader -> EpochUnit.ofAssumed(
                                    reader.getColumn().type(),
                                    AvroSchemas.getUnitNanos(reader.getColumn().type()))
                            .applyOption(table.timestampUnitNanos()));
        }
        Schema schema = AvroSchemas.parseSchema(List.of(declared));
        return SchemaCheck.resolveDeclaredSchema(
                table,
                history,
                FormatOptions.AVRO_SCHEMA,
                (check, lenient) -> new AvroResolver(check, lenient).createParser(schema, selection));
    }

    @Override
    public RecordParser createResultParser(List<FieldReader> readers) {
        return createPositionalParser(readers, AvroFormat::createImpliedUnit);
    }

    @Override
    public FieldWriter createWriter(Column column, int index) {
        return new AvroFieldWriter(column);
    }

    @Override
    public String formatResultSchema(String name, List<Column> columns) {
        return AvroSchemas.formatSchema(name, columns, null);
    }

    @Override
    public @Nullable String formatSourceSchema(StreamTable table) {
        return table.options().containsKey(FormatOptions.AVRO_SCHEMA)
                ? null
                : AvroSchemas.formatSchema(table.name(), table.listFieldColumns(), table.timestampUnitNanos());
    }

    @Override
    public @Nullable FieldType describeSchema(StreamTable table, SchemaHistory history, ByteSlice sampleValue) {
        String declared = table.options().get(FormatOptions.AVRO_SCHEMA);
        return declared == null
                ? null
                : AvroFieldTypes.describeSchema(AvroSchemas.parseSchema(List.of(declared)), List.of());
    }

    private static RecordParser createPositionalParser(
            List<FieldReader> readers, Function<FieldReader, EpochUnit> units) {
        List<List<AvroStep>> fields = new ArrayList<>();
        for (FieldReader reader : readers) {
            SqlType type = reader.getColumn().type();
            EpochUnit unit = reader.isLegacy() ? createImpliedUnit(reader) : units.apply(reader);
            List<AvroStep> value = List.of(new ScalarStep(AvroSchemas.createSchema(type, null), reader, unit));
            fields.add(reader.getColumn().nullable() ? PresenceStep.guardSteps(1, List.of(reader), value) : value);
        }
        return new StepSequence(StepSequence.joinFields(fields));
    }

    private static EpochUnit createImpliedUnit(FieldReader reader) {
        return reader.createDeclaredUnit(
                AvroSchemas.getUnitNanos(reader.getColumn().type()));
    }
}
