package io.bullpen.formats.protobuf;

import io.bullpen.formats.InvalidRecordException;
import java.util.List;

/** Reads the selected fields of a message. */
final class MessageReader implements WireValueReader {
    private final MessageIndex index;
    private final SingularField[] singularFields;
    private final WireValueReader[] otherFields;

    /** {@code singularFields} take their values from {@code index}. {@code otherFields} get the whole message. */
    MessageReader(MessageIndex index, List<SingularField> singularFields, List<WireValueReader> otherFields) {
        this.index = index;
        this.singularFields = singularFields.toArray(SingularField[]::new);
        this.otherFields = otherFields.toArray(WireValueReader[]::new);
    }

    @Override
    public void readValue(byte[] source, long value, int row) throws InvalidRecordException {
        index.scanMessage(source, value);
        for (SingularField field : singularFields) {
            field.readField(source, row);
        }
        for (WireValueReader field : otherFields) {
            field.readValue(source, value, row);
        }
    }
}
