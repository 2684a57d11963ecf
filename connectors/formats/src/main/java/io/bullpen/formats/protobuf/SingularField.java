package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import io.bullpen.data.ByteWriter;
import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads a field that is not repeated from the index of its message. */
final class SingularField {
    private final MessageIndex index;
    private final FieldDescriptor field;
    private final Selection selection;
    private final int tag;
    private final int slot;
    private final int[] oneofSlots;
    private final boolean message;
    private final WireValueReader present;
    private final WireValueReader absent;

    SingularField(
            MessageIndex index,
            FieldDescriptor field,
            Selection selection,
            WireValueReader present,
            WireValueReader absent) {
        this.field = field;
        this.selection = selection;
        this.index = index;
        this.present = present;
        this.absent = absent;
        tag = MessageIndex.getTag(field);
        slot = index.addTag(tag);
        message = field.getType() == FieldDescriptor.Type.MESSAGE;
        OneofDescriptor oneof = field.getRealContainingOneof();
        oneofSlots = oneof == null
                ? new int[0]
                : oneof.getFields().stream()
                        .mapToInt(MessageIndex::getTag)
                        .map(index::addTag)
                        .toArray();
    }

    /** Returns true if {@code fields} are distinct, and none is in a oneof, where another field can replace it. */
    static boolean areIndependent(List<SingularField> fields) {
        return fields.stream()
                        .filter(each -> each.oneofSlots.length == 0)
                        .map(each -> each.tag)
                        .distinct()
                        .count()
                == fields.size();
    }

    /** Returns a reader of independent {@code fields}, which fails unless they are in order and occur at most once. */
    static WireValueReader createOrderedReader(List<SingularField> fields) {
        List<DecodeStep> steps = new ArrayList<>();
        int previousNumber = 0;
        for (SingularField each : fields.stream()
                .sorted(Comparator.comparingInt(other -> other.field.getNumber()))
                .toList()) {
            steps.add(new TagStep(previousNumber, each.tag, each.absent));
            steps.add(new ValueStep(each.field, each.selection, each.present));
            previousNumber = each.field.getNumber();
        }
        return TagStep.createReader(steps, previousNumber);
    }

    void readField(byte[] source, int row) throws InvalidRecordException {
        if (!index.hasValue(slot) || !index.isLatest(slot, oneofSlots)) {
            absent.readValue(source, 0, row);
        } else if (present instanceof ScalarReader scalar) {
            // The test of a final class lets the JIT compiler inline the usual case.
            scalar.readValue(source, index.getValue(slot), row);
        } else if (message && index.repeatsField()) {
            readMergedMessage(source, row);
        } else {
            present.readValue(source, index.getValue(slot), row);
        }
    }

    /** Several occurrences of a message are merged, which is the same as concatenating them. */
    private void readMergedMessage(byte[] source, int row) throws InvalidRecordException {
        ByteWriter merged = new ByteWriter();
        WireCursor cursor = new WireCursor();
        cursor.openRange(source, index.getRange());
        while (cursor.hasRemaining()) {
            int nextTag = cursor.readTag();
            long range = cursor.readValue(nextTag);
            if (nextTag == tag) {
                merged.writeBytes(
                        source, WireCursor.getStart(range), WireCursor.getEnd(range) - WireCursor.getStart(range));
            }
        }
        present.readValue(merged.getArray(), WireCursor.toRange(0, merged.getLength()), row);
    }
}
