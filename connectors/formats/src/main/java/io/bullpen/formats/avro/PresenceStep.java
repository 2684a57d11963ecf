package io.bullpen.formats.avro;

import io.bullpen.formats.DecodeStep;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.GuardedScan;
import io.bullpen.formats.InvalidRecordException;
import java.util.List;
import java.util.stream.Stream;

/** Reads the branch of a union of null and one other type, whose steps follow this one. */
public final class PresenceStep extends AvroStep implements DecodeStep.Guard {
    private final int valueBranch;
    private final FieldReader[] readers;
    private final int guardedCount;

    private PresenceStep(int valueBranch, List<FieldReader> readers, int guardedCount) {
        this.valueBranch = valueBranch;
        this.readers = readers.toArray(FieldReader[]::new);
        this.guardedCount = guardedCount;
    }

    /** Returns steps that run {@code valueSteps} in the branch {@code valueBranch}, and else give {@code readers} NULL. */
    static List<AvroStep> guardSteps(int valueBranch, List<FieldReader> readers, List<AvroStep> valueSteps) {
        return Stream.concat(Stream.of(new PresenceStep(valueBranch, readers, valueSteps.size())), valueSteps.stream())
                .toList();
    }

    @Override
    public int getGuardedCount() {
        return guardedCount;
    }

    @Override
    public String getMethodName() {
        return "parseField";
    }

    @Override
    public GuardedScan.Markers getMarkers() {
        return new GuardedScan.Markers(2 * valueBranch, 2 - 2 * valueBranch, List.of(readers));
    }

    @Override
    public int parseField(byte[] source, int index, int end, int row) throws InvalidRecordException {
        return index < end && source[index] == 2 * valueBranch ? index + 1 : readAnyBranch(source, index, end, row);
    }

    private int readAnyBranch(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next;
        try {
            next = skipLong(source, index, end);
            if (decodeIndex(source, index, next, 2) == valueBranch) {
                return next;
            }
        } catch (InvalidRecordException e) {
            throw e.addSubject(readers.length == 0 ? "an optional field" : readers[0].getSubject());
        }
        FieldReader.storeNulls(readers, row);
        return ~next;
    }
}
