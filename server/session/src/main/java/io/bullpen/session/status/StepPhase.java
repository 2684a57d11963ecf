package io.bullpen.session.status;

import io.bullpen.dataflow.protocol.StepTiming;
import io.bullpen.dataflow.protocol.StepTiming.StageTiming;
import io.bullpen.dataflow.protocol.TaskId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * One phase of one step in all tasks of a generation: a stage of the plan, the arrival of the output at its writers, or the
 * commit.
 *
 * @param announcedMillis when the first task learned of the step
 */
record StepPhase(long step, long endNanos, long announcedMillis, String name, List<Run> runs) {
    /** What one task did in the phase. */
    record Run(String workerId, TaskId task, StageTiming timing) {}

    /** What one task did in the step. */
    record TaskStep(String workerId, TaskId task, StepTiming timing) {}

    /** Why a task finished after the median one. */
    enum Cause {
        /** Its input arrived later, or its thread was busy with something else. */
        LATE_START,
        MORE_ROWS,
        /** Its rows took longer each: they cost more, or its machine was slower. */
        SLOWER,
        /** Its commit began later or took longer. */
        KAFKA
    }

    /** Divides a step into its phases. {@code tasks} has that step of every task. */
    static List<StepPhase> splitStep(List<TaskStep> tasks) {
        int outputStage = tasks.getFirst().timing().stages().size() - 1;
        List<StepPhase> phases = new ArrayList<>();
        for (int index = 0; index <= outputStage; index++) {
            int stage = index;
            phases.add(selectPhase(
                    tasks,
                    stage == outputStage ? "output" : "stage " + stage,
                    timing -> timing.stages().get(stage)));
        }
        phases.add(selectPhase(
                tasks,
                "commit",
                timing -> new StageTiming(timing.stages().getLast().endMillis(), timing.committedMillis(), 0, 0)));
        return phases;
    }

    /** Returns the time from the announcement until the first task began. */
    long computeStartMillis() {
        return findQuantile(StageTiming::startMillis, 0) - announcedMillis;
    }

    /** Returns the time from the announcement until {@code fraction} of the tasks had finished. */
    long computeEndMillis(double fraction) {
        return findQuantile(StageTiming::endMillis, fraction) - announcedMillis;
    }

    double computeMeanBusyMillis() {
        return runs.stream()
                        .mapToLong(run -> run.timing().busyMicros())
                        .average()
                        .orElseThrow()
                / 1000;
    }

    double findMaxBusyMillis() {
        return findQuantile(StageTiming::busyMicros, 1) / 1e3;
    }

    Run findLastRun() {
        return Collections.max(
                runs, Comparator.comparingLong(run -> run.timing().endMillis()));
    }

    /** Returns the greatest part of the last task's delay behind the median task. */
    Cause findCause() {
        if (name.equals("commit")) {
            return Cause.KAFKA;
        }
        StageTiming last = findLastRun().timing();
        long medianMicros = findQuantile(StageTiming::busyMicros, 0.5);
        long extraMicros = last.busyMicros() - medianMicros;
        if (extraMicros <= 1000 * (last.endMillis() - findQuantile(StageTiming::endMillis, 0.5)) / 2) {
            return Cause.LATE_START;
        }
        long medianRowCount = findQuantile(StageTiming::rowCount, 0.5);
        double rowMicros = (double) medianMicros * (last.rowCount() - medianRowCount) / Math.max(1, medianRowCount);
        return 2 * rowMicros >= extraMicros ? Cause.MORE_ROWS : Cause.SLOWER;
    }

    private static StepPhase selectPhase(
            List<TaskStep> tasks, String name, Function<StepTiming, StageTiming> selector) {
        StepTiming first = Collections.min(
                        tasks, Comparator.comparingLong(task -> task.timing().announcedMillis()))
                .timing();
        return new StepPhase(
                first.step(),
                first.endNanos(),
                first.announcedMillis(),
                name,
                tasks.stream()
                        .map(task -> new Run(task.workerId(), task.task(), selector.apply(task.timing())))
                        .toList());
    }

    /** Returns the least value that {@code fraction} of the tasks do not exceed. */
    private long findQuantile(ToLongFunction<StageTiming> measure, double fraction) {
        return runs.stream()
                .map(Run::timing)
                .mapToLong(measure)
                .sorted()
                .skip(Math.max(0, (long) Math.ceil(fraction * runs.size()) - 1))
                .findFirst()
                .orElseThrow();
    }
}
