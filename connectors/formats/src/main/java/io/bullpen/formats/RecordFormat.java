package io.bullpen.formats;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** Everything that the engine knows about one {@link DataFormat}. Implementations are stateless service providers. */
public interface RecordFormat {

    static RecordFormat of(DataFormat name) {
        // The holder keeps the initialization of this interface from instantiating its own implementations.
        final class Providers {
            static final List<RecordFormat> ALL =
                    ServiceLoader.load(RecordFormat.class, RecordFormat.class.getClassLoader()).stream()
                            .map(ServiceLoader.Provider::get)
                            .toList();
        }
        return Providers.ALL.stream()
                .filter(format -> format.getName() == name)
                .findFirst()
                .orElseThrow();
    }

    DataFormat getName();

    /**
     * Returns the parser of the source records of {@code table}.
     *
     * @throws io.bullpen.data.QueryException if the schema that the table declares cannot fill its columns
     */
    RecordParser createParser(StreamTable table, SchemaHistory history, Selection selection);

    /** Returns the parser of the records that {@link #createWriter} writes for the columns of {@code readers}. */
    RecordParser createResultParser(List<FieldReader> readers);

    /** Returns the writer of the result column at {@code index}. */
    FieldWriter createWriter(Column column, int index);

    /** Returns the 4 to 8 bytes that precede the first field of a result with the registered {@code schemaId}, or none. */
    default byte[] createHeader(int schemaId) {
        return new byte[0];
    }

    /** Returns the character that follows the last field of a result, or null. */
    default @Nullable Character getTerminator() {
        return null;
    }

    /** Returns the usual size of the varint that holds the length of a result: 1 below 64 bytes, and otherwise 2. */
    default int getExpectedLengthBytes() {
        return 1;
    }

    /** Returns the schema that a consumer needs to read a result with {@code columns}, or null if it needs none. */
    default @Nullable String formatResultSchema(String name, List<Column> columns) {
        return null;
    }

    /** Returns the schema that a producer must follow, or null unless it is derived from the columns of {@code table}. */
    default @Nullable String formatSourceSchema(StreamTable table) {
        return null;
    }

    /** Reads the schema files that the options of a new table name. */
    default SchemaHistory loadSchemas(StreamTable table) {
        return SchemaHistory.EMPTY;
    }

    /**
     * Returns the fields of the writer schema, or null if {@code table} has none.
     *
     * @param sampleValue the start of a record, for a format whose records name their schema
     */
    default @Nullable FieldType describeSchema(StreamTable table, SchemaHistory history, ByteSlice sampleValue) {
        return null;
    }
}
