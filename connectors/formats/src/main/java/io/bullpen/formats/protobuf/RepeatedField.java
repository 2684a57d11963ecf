package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.InvalidRecordException;

/** Iterates over the elements of a repeated field, which can be packed or not, and lie anywhere in their message. */
final class RepeatedField {
    private final WireCursor fields = new WireCursor();
    private final WireCursor packed = new WireCursor();
    private final int elementTag;
    private final int packedTag;
    private long element;

    private RepeatedField(FieldDescriptor field) {
        elementTag = MessageIndex.getTag(field);
        packedTag = MessageIndex.getTag(field.getNumber(), WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    /** Returns a reader of a message that gives each element of {@code field} a row. */
    static WireValueReader readEachElement(FieldDescriptor field, ArrayReader array, WireValueReader reader) {
        RepeatedField elements = new RepeatedField(field);
        return (source, message, row) -> {
            array.beginArray(row);
            elements.openMessage(source, message);
            while (elements.findElement(source)) {
                reader.readValue(source, elements.element, array.addElement(row));
            }
        };
    }

    /** Returns a reader of a message that reads the element of {@code field} at {@code index}. */
    static WireValueReader readOneElement(
            FieldDescriptor field, int index, WireValueReader present, WireValueReader absent) {
        RepeatedField elements = new RepeatedField(field);
        return (source, message, row) -> {
            elements.openMessage(source, message);
            int count = 0;
            while (elements.findElement(source)) {
                if (count++ == index) {
                    present.readValue(source, elements.element, row);
                }
            }
            if (count <= index) {
                absent.readValue(source, 0, row);
            }
        };
    }

    private void openMessage(byte[] source, long message) {
        fields.openRange(source, message);
        packed.openRange(source, 0);
    }

    private boolean findElement(byte[] source) throws InvalidRecordException {
        while (!packed.hasRemaining()) {
            if (!fields.hasRemaining()) {
                return false;
            }
            int tag = fields.readTag();
            element = fields.readValue(tag);
            if (tag == elementTag) {
                return true;
            }
            if (tag == packedTag) {
                packed.openRange(source, element);
            }
        }
        element = packed.readValue(elementTag);
        return true;
    }
}
