package io.bullpen.formats.avro;

import io.bullpen.data.ByteSlice;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import io.bullpen.formats.confluent.ConfluentFormat;
import io.bullpen.plan.table.DataFormat;
import java.util.List;
import java.util.SequencedMap;

/** Avro records whose writer schemas are in a schema registry. */
public final class AvroConfluentFormat extends ConfluentFormat {
    public AvroConfluentFormat() {
        super(new AvroFormat());
    }

    @Override
    public DataFormat getName() {
        return DataFormat.AVRO_CONFLUENT;
    }

    @Override
    protected String linkSchema(SequencedMap<String, String> texts) {
        return AvroSchemas.parseSchema(List.copyOf(texts.values())).toString();
    }

    @Override
    protected String getSchemaQuery() {
        return "";
    }

    @Override
    protected RecordParser createBodyParser(String schema, Selection selection, boolean lenient) {
        return new AvroResolver(new SchemaCheck(), lenient)
                .createParser(AvroSchemas.parseSchema(List.of(schema)), selection);
    }

    @Override
    protected FieldType describeBody(String schema, ByteSlice body) {
        return AvroFieldTypes.describeSchema(AvroSchemas.parseSchema(List.of(schema)), List.of());
    }
}
