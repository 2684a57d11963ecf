package io.bullpen.formats;

import io.bullpen.data.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes Avro's binary encoding of the schema that {@link AvroSchemas} derives. */
final class AvroRowDecoder extends RowDecoder {
    private final AvroFieldReader[] readers;
    private final AvroFieldSequence fields;

    AvroRowDecoder(List<Column> columns) {
        readers = columns.stream().map(AvroFieldReader::new).toArray(AvroFieldReader[]::new);
        fields = AvroFieldSequence.of(columns);
    }

    @Override
    FieldReader[] getReaders() {
        return readers;
    }

    @Override
    @Nullable
    String readRecord(byte[] source, int offset, int length, int row) {
        int end = offset + length;
        try {
            int index = fields.readFields(readers, source, offset, end, row);
            return index == end ? null : (end - index) + " bytes follow the last column";
        } catch (InvalidRecordException e) {
            return e.getMessage();
        }
    }
}
