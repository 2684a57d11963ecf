package io.bullpen.formats;

import java.util.ArrayList;
import java.util.List;

/**
 * Reads or skips one value of a binary format. The public method that {@link #getMethodName} names has the parameters {@code (byte[] source,
 * int index, int end, int row)}: it takes the value at {@code index} of a record that ends at {@code end}, stores it in
 * {@code row}, and returns the index after it.
 */
public abstract class DecodeStep {
    /** A step that tells whether the next ones apply. */
    public interface Guard extends RecordScan.FieldParser {
        GuardedScan.Markers getMarkers();
    }

    /** Returns a step that runs {@code steps} on all records of a scan. */
    public static RecordScan.Step createScan(List<? extends DecodeStep> steps) {
        List<RecordScan.Step> scans = new ArrayList<>();
        for (int index = 0; index < steps.size(); index += 1 + steps.get(index).getGuardedCount()) {
            DecodeStep step = steps.get(index);
            scans.add(
                    step instanceof Guard guard
                            ? new GuardedScan(
                                    guard.getMarkers(),
                                    guard,
                                    createScan(steps.subList(index + 1, index + 1 + step.getGuardedCount())))
                            : step.createScan());
        }
        RecordScan.Step[] array = scans.toArray(RecordScan.Step[]::new);
        return scan -> {
            for (RecordScan.Step step : array) {
                step.scanFields(scan);
            }
        };
    }

    public String getMethodName() {
        return "readValue";
    }

    /** Returns how many of the following steps are skipped if this one, which is then a {@link Guard}, returns a complemented index. */
    public int getGuardedCount() {
        return 0;
    }

    /** Returns {@code cause} with the name of the column or field, unless it has one. */
    public InvalidRecordException describeProblem(InvalidRecordException cause) {
        return cause;
    }

    /** Returns the loop that has the same effect as this step on its usual values. */
    protected RecordScan.Kernel createKernel() {
        return RecordScan.Kernel.NONE;
    }

    protected RecordScan.Step createScan() {
        RecordScan.Kernel kernel = createKernel();
        DecodeStep[] steps = {this};
        DecodeRunner runner = DecodeRunner.of(List.of(this));
        RecordScan.FieldParser parser = (source, index, end, row) -> runner.runSteps(steps, source, index, end, row);
        return scan -> scan.scanField(kernel, parser);
    }
}
