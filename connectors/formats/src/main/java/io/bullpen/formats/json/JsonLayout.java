package io.bullpen.formats.json;

import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.TextKernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Divides a sample record into values and the constant bytes between them, such as <code>, "data": {"price": </code>. Producers repeat their
 * layout, so most records have the same constants.
 */
final class JsonLayout {
    private final JsonScanner scanner;
    private final List<RecordScan.Step> steps = new ArrayList<>();
    private int constantStart;

    private JsonLayout(JsonScanner scanner, int start) {
        this.scanner = scanner;
        constantStart = start;
    }

    /** Returns the steps that scan records like the one in {@code [start, end)}, or none if it is invalid or names a member twice. */
    static List<RecordScan.Step> listSteps(
            JsonScanner scanner, JsonValueReader root, byte[] source, int start, int end) {
        JsonLayout layout = new JsonLayout(scanner, start);
        try {
            scanner.openRecord(source, start, end - start);
            if (!root.tryDescribeObject(layout)) {
                return List.of();
            }
            scanner.closeRecord();
        } catch (InvalidRecordException _) {
            return List.of();
        }
        layout.addConstant();
        return layout.steps;
    }

    /** Adds the value at the scanner's position, which is inside {@code depth} containers, and moves the scanner past it. */
    void addValue(int depth, RecordScan.Kernel kernel, RecordScan.FieldParser parser) throws InvalidRecordException {
        addConstant();
        addField(kernel, parser);
        scanner.readValue(depth);
        constantStart = scanner.getIndex();
    }

    /** Adds a field that may have no bytes. */
    void addField(RecordScan.Kernel kernel, RecordScan.FieldParser parser) {
        steps.add(scan -> scan.scanField(kernel, parser));
    }

    private void addConstant() {
        steps.add(TextKernels.createConstantStep(
                Arrays.copyOfRange(scanner.getSource(), constantStart, scanner.getIndex())));
    }
}
