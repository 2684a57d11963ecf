package io.bullpen.formats.json;

import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.Selection;
import java.util.List;

/** Parses a record with any layout, and scans those that have the {@link JsonLayout} of a sample. */
final class JsonRecordParser implements RecordParser {
    private final JsonScanner scanner = new JsonScanner();
    private final JsonValueReader root;
    private List<RecordScan.Step> steps = List.of();
    private int sampleCount;

    JsonRecordParser(Selection selection) {
        root = new JsonValueReader(scanner, selection, 0);
    }

    @Override
    public void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException {
        scanner.openRecord(source, start, end - start);
        InvalidRecordException problem = root.readContainer(row);
        scanner.closeRecord();
        if (problem != null) {
            throw problem;
        }
    }

    @Override
    public boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
        if (expectsNewLayout || steps.isEmpty()) {
            int sample = Math.floorMod(sampleCount++, scan.getCount());
            steps = JsonLayout.listSteps(
                    scanner, root, scan.getSource(), scan.getPosition(sample), scan.getEnd(sample));
        }
        for (RecordScan.Step step : steps) {
            step.scanFields(scan);
        }
        return !steps.isEmpty();
    }
}
