package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Resumption;
import io.bullpen.data.Position;
import java.util.List;
import java.util.OptionalLong;

/**
 * The consecutive steps of a dataflow that one task knows, from {@code firstStep} on.
 *
 * @param checkpointSteps the numbers of those steps that opened a checkpoint, in ascending order
 */
public record StepJournal(long firstStep, List<Resumption.StepEnd> steps, List<Long> checkpointSteps) {
    public long getLastStep() {
        return firstStep + steps.size() - 1;
    }

    /** Returns the steps from {@code step} on, which must be at least {@code firstStep}. */
    public List<Resumption.StepEnd> listStepsFrom(long step) {
        return List.copyOf(steps.subList(Math.toIntExact(step - firstStep), steps.size()));
    }

    /** Returns the step of the complete checkpoint at {@code position}. An earlier step with that end has been discarded. */
    public OptionalLong findCheckpointStep(Position position) {
        return checkpointSteps.stream()
                .mapToLong(Long::longValue)
                .filter(step ->
                        steps.get(Math.toIntExact(step - firstStep)).end().equals(position))
                .max();
    }

    /** Returns the last step that ends at or below {@code position}, or the predecessor of {@code firstStep}. */
    public long findLastStepUpTo(Position position) {
        return firstStep
                - 1
                + steps.stream().filter(step -> !step.end().isAbove(position)).count();
    }
}
