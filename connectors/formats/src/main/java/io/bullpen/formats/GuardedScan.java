package io.bullpen.formats;

import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import java.util.List;

/** Scans an optional field of a binary format, which a marker byte precedes if it is present. */
public final class GuardedScan implements RecordScan.Step {
    /** Equals no byte. */
    public static final int NO_MARKER = Integer.MAX_VALUE;

    private final Markers markers;
    private final RecordScan.FieldParser guard;
    private final RecordScan.Step guardedSteps;
    private final boolean acceptsNull;
    private final int[] nullRecords = new int[RecordValues.CAPACITY];
    private final int[] otherRecords = new int[RecordValues.CAPACITY];
    private int nullCount;

    /** The signed bytes that say that a value follows, and that {@code nullReaders} get NULL. */
    public record Markers(int valueMarker, int nullMarker, List<FieldReader> nullReaders) {}

    /** {@code guard} reads whatever is not one of {@code markers}, and complements its result if the field is absent. */
    GuardedScan(Markers markers, RecordScan.FieldParser guard, RecordScan.Step guardedSteps) {
        this.markers = markers;
        this.guard = guard;
        this.guardedSteps = guardedSteps;
        acceptsNull = markers.nullReaders.stream().allMatch(reader -> reader.domain.nullable);
    }

    @Override
    public void scanFields(RecordScan scan) {
        nullCount = 0;
        int absentCount = 0;
        for (int record = readMarkers(scan, 0); record < scan.count; record = readMarkers(scan, record + 1)) {
            scan.parseField(guard, record);
            otherRecords[absentCount] = record;
            absentCount += scan.positions[record] >>> 31;
        }
        guardedSteps.scanFields(scan);
        for (int index = 0; index < absentCount; index++) {
            scan.resumeRecord(otherRecords[index]);
        }
        for (int index = 0; index < nullCount; index++) {
            scan.resumeRecord(nullRecords[index]);
        }
        for (int index = 0; nullCount > 0 && index < markers.nullReaders.size(); index++) {
            markNulls(markers.nullReaders.get(index).target.useMarks(), scan.firstRow);
        }
    }

    private int readMarkers(RecordScan scan, int first) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        int[] ends = scan.ends;
        int valueMarker = markers.valueMarker;
        int nullMarker = acceptsNull ? markers.nullMarker : NO_MARKER;
        int count = nullCount;
        int record = first;
        for (; record < scan.count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position >= ends[record]) {
                break;
            }
            int marker = source[position];
            if (marker == valueMarker) {
                positions[record] = position + 1;
            } else if (marker == nullMarker) {
                positions[record] = ~(position + 1);
                nullRecords[count++] = record;
            } else {
                break;
            }
        }
        nullCount = count;
        return record;
    }

    private void markNulls(byte[] marks, int firstRow) {
        for (int index = 0; index < nullCount; index++) {
            marks[firstRow + nullRecords[index]] = Vector.NULL;
        }
    }
}
