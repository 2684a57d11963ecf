package io.bullpen.formats;

import java.util.Arrays;

/** Parses records whose first bytes select the parser of the others. */
public abstract class PrefixedParser implements RecordParser {
    /** Set by {@link #selectParser} to the index after the prefix. */
    protected int bodyStart;

    protected abstract RecordParser selectParser(byte[] source, int start, int end) throws InvalidRecordException;

    @Override
    public final void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException {
        selectParser(source, start, end).parseRecord(source, bodyStart, end, row);
    }

    /** Scans the records that have the prefix of the first one. */
    @Override
    public final boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
        int start = scan.positions[0];
        RecordParser parser;
        try {
            parser = selectParser(scan.source, start, scan.ends[0]);
        } catch (InvalidRecordException _) {
            return false;
        }
        TextKernels.createConstantStep(Arrays.copyOfRange(scan.source, start, bodyStart))
                .scanFields(scan);
        return parser.tryScanRecords(scan, expectsNewLayout);
    }
}
