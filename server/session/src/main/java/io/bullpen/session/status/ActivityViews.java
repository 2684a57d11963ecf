package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.WorkerActivity;
import io.bullpen.environment.ThreadTotals;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lists of {@code SHOW} that the workers send on request. */
public record ActivityViews(Catalog catalog, List<WorkerActivity> workers) {
    /** Lists the phases of the recent steps that every task of an active generation has committed. */
    public ResultTable listSteps(Predicate<DataflowEntry> isVisible) {
        List<StepPhase> phases = catalog.dataflows().values().stream()
                .filter(isVisible)
                .flatMap(dataflow -> Stream.ofNullable(dataflow.generation())
                        .flatMap(generation -> streamPhases(dataflow.id(), generation)))
                .toList();
        return new ResultTableBuilder<>(phases)
                .addInteger("dataflow", phase -> phase.runs().getFirst().task().dataflowId())
                .addInteger(
                        "generation", phase -> phase.runs().getFirst().task().generation())
                .addInteger("step", StepPhase::step)
                .addTime("end_time", StepPhase::endNanos)
                .addTime("announced_time", phase -> TimeUnit.MILLISECONDS.toNanos(phase.announcedMillis()))
                .addText("phase", StepPhase::name)
                .addInteger("start_millis", StepPhase::computeStartMillis)
                .addInteger("p50_end_millis", phase -> phase.computeEndMillis(0.5))
                .addInteger("p90_end_millis", phase -> phase.computeEndMillis(0.9))
                .addInteger("last_end_millis", phase -> phase.computeEndMillis(1))
                .addDecimal("mean_busy_millis", StepPhase::computeMeanBusyMillis)
                .addDecimal("max_busy_millis", StepPhase::findMaxBusyMillis)
                .addInteger("last_task", phase -> phase.findLastRun().task().index())
                .addText("last_worker", phase -> phase.findLastRun().workerId())
                .addText("last_cause", phase -> StatusViews.formatConstant(phase.findCause()))
                .build();
    }

    public ResultTable listThreads() {
        record Row(String workerId, ThreadTotals threads) {}
        List<Row> rows = workers.stream()
                .sorted(Comparator.comparing(WorkerActivity::workerId))
                .flatMap(worker -> worker.threads().stream().map(threads -> new Row(worker.workerId(), threads)))
                .toList();
        return new ResultTableBuilder<>(rows)
                .addText("worker", Row::workerId)
                .addText("name", row -> row.threads().name())
                .addInteger("cpu_millis", row -> row.threads().cpuMillis())
                .addInteger("busy_millis", row -> row.threads().busyMillis())
                .build();
    }

    private Stream<StepPhase> streamPhases(int dataflowId, Generation generation) {
        return workers.stream()
                .flatMap(worker -> worker.tasks().stream()
                        .filter(task -> task.task().dataflowId() == dataflowId
                                && task.task().generation()
                                        == generation.getTaskNumber(task.task().index()))
                        .flatMap(task -> task.steps().stream()
                                .map(timing -> new StepPhase.TaskStep(worker.workerId(), task.task(), timing))))
                .collect(Collectors.groupingBy(task -> task.timing().step(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(tasks -> tasks.size() == generation.tasks().size())
                .flatMap(tasks -> StepPhase.splitStep(tasks).stream());
    }
}
