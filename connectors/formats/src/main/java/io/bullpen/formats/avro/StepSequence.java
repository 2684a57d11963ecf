package io.bullpen.formats.avro;

import io.bullpen.formats.DecodeRunner;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.RecordScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads consecutive values. */
public final class StepSequence extends AvroStep implements RecordParser {
    /** Keeps a generated method below the 8,000 bytes above which the JIT compiler ignores it. */
    private static final int MAX_STEP_COUNT = 128;

    private final AvroStep[] steps;
    private final DecodeRunner runner;
    private RecordScan.@Nullable Step scanStep;

    StepSequence(List<AvroStep> steps) {
        this.steps = steps.toArray(AvroStep[]::new);
        runner = DecodeRunner.of(steps);
    }

    /** Concatenates the steps of {@code fields}, in nested sequences if they are many. */
    static List<AvroStep> joinFields(List<List<AvroStep>> fields) {
        List<AvroStep> steps = fields.stream().flatMap(List::stream).toList();
        if (steps.size() <= MAX_STEP_COUNT || fields.size() == 1) {
            return steps;
        }
        int middle = fields.size() / 2;
        return List.of(
                new StepSequence(joinFields(fields.subList(0, middle))),
                new StepSequence(joinFields(fields.subList(middle, fields.size()))));
    }

    public int readValue(byte[] source, int index, int end, int row) throws InvalidRecordException {
        return runner.runSteps(steps, source, index, end, row);
    }

    @Override
    protected RecordScan.Step createScan() {
        return createScan(List.of(steps));
    }

    @Override
    public boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
        if (scanStep == null) {
            scanStep = createScan();
        }
        scanStep.scanFields(scan);
        return true;
    }

    @Override
    public void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException {
        int index = runner.runSteps(steps, source, start, end, row);
        if (index != end) {
            throw new InvalidRecordException((end - index) + " bytes follow the last field");
        }
    }
}
