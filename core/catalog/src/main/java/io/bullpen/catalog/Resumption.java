package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import java.util.List;

/**
 * Lets a generation continue with the shards that its predecessor left in the workers' memory. It repeats the predecessor's steps
 * under their numbers. A <em>resumed</em> shard takes the output of the stages that it has run from its log, and any other shard is
 * restored from the checkpoint and computes them again.
 *
 * @param checkpointStep the step that ends at the checkpoint
 * @param steps step {@code checkpointStep}, and every later one that a resumed shard may have started
 * @param startStep the step after which the generation begins. It is {@code checkpointStep} if any shard is restored.
 * @param consumedSteps by shard, the last step for which it needs no input, or {@link #RESTORED}
 */
public record Resumption(
        @Stored("checkpointStep") long checkpointStep,
        @Stored("steps") List<StepEnd> steps,
        @Stored("startStep") long startStep,
        @Stored("consumedSteps") List<Long> consumedSteps) {
    public static final long RESTORED = -1;

    /** All that the messages of a step depend on. Partial aggregates leave their shards at a {@code cut}. */
    public record StepEnd(
            @Stored("end") Position end, @Stored("cut") boolean cut) {}

    /** Returns the start of a generation that restores all of its shards from the checkpoint at {@code position}. */
    public static Resumption ofCheckpoint(Position position) {
        return new Resumption(0, List.of(new StepEnd(position, /* cut= */ true)), 0, List.of());
    }

    public Position getStart() {
        return getStep(startStep).end();
    }

    public Position getEnd() {
        return steps.getLast().end();
    }

    public long getLastStep() {
        return checkpointStep + steps.size() - 1;
    }

    public StepEnd getStep(long step) {
        return steps.get(Math.toIntExact(step - checkpointStep));
    }

    public long getConsumedStep(int shard) {
        return consumedSteps.isEmpty() ? RESTORED : consumedSteps.get(shard);
    }

    public long countResumedShards() {
        return consumedSteps.stream().filter(step -> step != RESTORED).count();
    }

    public boolean resumesShard(int shard) {
        return getConsumedStep(shard) != RESTORED;
    }
}
