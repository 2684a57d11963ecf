package io.bullpen.formats.protobuf;

import com.google.protobuf.WireFormat;
import io.bullpen.formats.DecodeRunner;
import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.GuardedScan;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import java.util.List;

/** Finds a selected field in a message whose fields are in the order of their numbers. The next step reads its value. */
public final class TagStep extends DecodeStep implements DecodeStep.Guard {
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
        return new WireValueReader() {
            @Override
            public void readValue(byte[] source, long range, int row) throws InvalidRecordException {
                int end = WireCursor.getEnd(range);
                int index = runner.runSteps(stepArray, source, WireCursor.getStart(range), end, row);
                if (index < end) {
                    remainder.skipRemainder(source, index, end, row);
                }
            }

            @Override
            public RecordScan.Step createScan() {
                RecordScan.Step fields = DecodeStep.createScan(steps);
                return scan -> {
                    fields.scanFields(scan);
                    scan.scanField(RecordScan::findIncomplete, remainder::skipRemainder);
                };
            }
        };
    }

    private int skipRemainder(byte[] source, int index, int end, int row) throws InvalidRecordException {
        skipFields(source, index, end, Integer.MAX_VALUE);
        return end;
    }

    @Override
    public String getMethodName() {
        return "parseField";
    }

    @Override
    public GuardedScan.Markers getMarkers() {
        return new GuardedScan.Markers(tag > 0 ? tag : GuardedScan.NO_MARKER, GuardedScan.NO_MARKER, List.of());
    }

    @Override
    public int getGuardedCount() {
        return 1;
    }

    @Override
    public int parseField(byte[] source, int index, int end, int row) throws InvalidRecordException {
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
