package io.bullpen.formats.protobuf;

import com.google.protobuf.WireFormat;
import io.bullpen.formats.DecodeRunner;
import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.InvalidRecordException;
import java.util.List;

/** Finds a selected field in a message whose fields are in the order of their numbers. The next step reads its value. */
public final class TagStep extends DecodeStep {
    private final InvalidRecordException unexpectedField =
            new InvalidRecordException("a field is repeated or out of order");

    private final WireCursor cursor = new WireCursor();
    private final int previousNumber;
    private final int tag;
    private final WireValueReader absent;

    /** {@code previousNumber} is that of the preceding selected field, or 0. */
    TagStep(int previousNumber, int tag, WireValueReader absent) {
        this.previousNumber = previousNumber;
        this.tag = tag;
        this.absent = absent;
    }

    /** Returns a reader of a message. {@code steps} has two steps for each selected field, up to {@code lastNumber}. */
    static WireValueReader createReader(List<DecodeStep> steps, int lastNumber) {
        DecodeStep[] stepArray = steps.toArray(DecodeStep[]::new);
        DecodeRunner runner = DecodeRunner.of(steps);
        TagStep remainder = new TagStep(lastNumber, 0, (_, _, _) -> {});
        return (source, range, row) -> {
            int end = WireCursor.getEnd(range);
            int index = runner.runSteps(stepArray, source, WireCursor.getStart(range), end, row);
            if (index < end) {
                remainder.skipFields(source, index, end, Integer.MAX_VALUE);
            }
        };
    }

    @Override
    public int getGuardedCount() {
        return 1;
    }

    public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
        if (index < end && source[index] == tag && tag > 0) {
            return index + 1;
        }
        int next = skipFields(source, index, end, WireFormat.getTagFieldNumber(tag));
        if (next < 0) {
            absent.readValue(source, 0, row);
        }
        return next;
    }

    /** Returns the index of this field's value, or the complemented index of the first field after {@code maxNumber}. */
    private int skipFields(byte[] source, int index, int end, int maxNumber) throws InvalidRecordException {
        cursor.openRange(source, WireCursor.toRange(index, end));
        while (cursor.hasRemaining()) {
            int start = cursor.getIndex();
            int nextTag = cursor.readTag();
            if (nextTag == tag) {
                return cursor.getIndex();
            }
            if (WireFormat.getTagFieldNumber(nextTag) > maxNumber) {
                return ~start;
            }
            if (WireFormat.getTagFieldNumber(nextTag) <= previousNumber) {
                throw unexpectedField;
            }
            cursor.readValue(nextTag);
        }
        return ~end;
    }
}
