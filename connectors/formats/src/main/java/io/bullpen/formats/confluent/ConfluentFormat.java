package io.bullpen.formats.confluent;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.FieldType;
import io.bullpen.formats.FieldWriter;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.PrefixedParser;
import io.bullpen.formats.RecordFormat;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.Selection;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * A format whose records name their writer schema.
 *
 * <pre>
 * | 0: byte | schema ID: big-endian int32 | body |
 * </pre>
 */
public abstract class ConfluentFormat implements RecordFormat {
    public static final int NO_SCHEMA_ID = -1;

    private static final int ID_END = 1 + Integer.BYTES;

    private final RecordFormat bodyFormat;

    protected ConfluentFormat(RecordFormat bodyFormat) {
        this.bodyFormat = bodyFormat;
    }

    /** Returns the schema ID of the value in {@code [start, end)}, or a negative number if it has none. */
    public static int readSchemaId(byte[] source, int start, int end) {
        return end - start >= ID_END && source[start] == 0
                ? Integer.reverseBytes(ByteReader.getInt(source, start + 1))
                : NO_SCHEMA_ID;
    }

    /** Returns the self-contained form of the last of {@code texts}, which refers to the others by their keys. */
    protected abstract String linkSchema(SequencedMap<String, String> texts);

    /** Returns what follows the path of a request for a schema. */
    protected abstract String getSchemaQuery();

    protected abstract RecordParser createBodyParser(String schema, Selection selection, boolean lenient);

    protected abstract FieldType describeBody(String schema, ByteSlice body) throws InvalidRecordException;

    @Override
    public final RecordParser createParser(StreamTable table, SchemaHistory history, Selection selection) {
        Int2ObjectMap<RecordParser> parsers = new Int2ObjectOpenHashMap<>();
        return new PrefixedParser() {
            @Override
            protected RecordParser selectParser(byte[] source, int start, int end) throws InvalidRecordException {
                int id = readSchemaId(source, start, end);
                RecordParser parser = parsers.get(id);
                if (parser == null) {
                    parser = createBodyParser(getSchema(history, id), selection, history.isLenient());
                    parsers.put(id, parser);
                }
                bodyStart = start + ID_END;
                return parser;
            }
        };
    }

    @Override
    public final FieldType describeSchema(StreamTable table, SchemaHistory history, ByteSlice sampleValue) {
        try {
            String schema = getSchema(
                    history,
                    readSchemaId(
                            sampleValue.array(), sampleValue.offset(), sampleValue.offset() + sampleValue.length()));
            return describeBody(
                    schema,
                    new ByteSlice(sampleValue.array(), sampleValue.offset() + ID_END, sampleValue.length() - ID_END));
        } catch (InvalidRecordException e) {
            throw new QueryException(SqlState.INVALID_TABLE_DEFINITION, "cannot derive the columns: " + e.getMessage());
        }
    }

    @Override
    public final RecordParser createResultParser(List<FieldReader> readers) {
        RecordParser body = bodyFormat.createResultParser(readers);
        int headerLength = createHeader(0).length;
        return (source, start, end, row) ->
                body.parseRecord(source, InvalidRecordException.checkLength(start, end, headerLength), end, row);
    }

    @Override
    public byte[] createHeader(int schemaId) {
        return ByteBuffer.allocate(ID_END).putInt(1, schemaId).array();
    }

    @Override
    public final FieldWriter createWriter(Column column, int index) {
        return bodyFormat.createWriter(column, index);
    }

    @Override
    public final String formatResultSchema(String name, List<Column> columns) {
        return Objects.requireNonNull(bodyFormat.formatResultSchema(name, columns));
    }

    private String getSchema(SchemaHistory history, int id) throws InvalidRecordException {
        if (id < 0) {
            throw new InvalidRecordException("the value does not start with the byte 0 and a schema ID");
        }
        SchemaHistory.WriterSchema schema = history.schemas().get(id);
        if (schema == null) {
            throw new InvalidRecordException("schema " + id + " is not in the registry");
        }
        if (!schema.type().equals(getName().getRegistryType())) {
            throw new InvalidRecordException("schema %d has the type %s, but the format is '%s'"
                    .formatted(id, schema.type(), getName().getSqlName()));
        }
        return schema.text();
    }
}
