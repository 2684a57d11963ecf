package io.bullpen.dataflow.protocol;

import io.bullpen.data.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two tasks of one generation. Steps are numbered from 1, or continue the numbers of a {@link Resumption}. */
public sealed interface TaskMessage {
    /** Asks a task that started before its parent to repeat its {@link Progress}. */
    record ProgressRequest() implements TaskMessage {}

    /**
     * Tells the sequencer what a task, or a subtree of tasks, can do next.
     *
     * @param announcedStep the last step that {@code limit} takes into account. Without source partitions that is every step, so the next one need not wait for a report.
     * @param limit the furthest end of the next step
     * @param backlogged true if the row budget, not a watermark, determines {@code limit}
     * @param creditedStep the last step for which the task holds no more than its share of memory
     * @param stepBytes the larger of the bytes that the task sent and received in that step, per shard
     * @param firstRowNanos the lowest event time of a buffered row, or {@code Long.MAX_VALUE}
     * @param committed the end of the last step whose output is committed
     * @param standby true if a task has not taken over, so that {@code limit} can depend on a leader epoch that is not stored
     */
    record Progress(
            long announcedStep,
            Position limit,
            boolean backlogged,
            long creditedStep,
            long stepBytes,
            long firstRowNanos,
            Position committed,
            boolean standby)
            implements TaskMessage {
        /** Returns true if no more than a watermark has changed since {@code previous}. */
        public boolean differsOnlyInWatermark(Progress previous) {
            return !backlogged
                    && announcedStep == previous.announcedStep
                    && creditedStep == previous.creditedStep
                    && standby == previous.standby;
        }

        public Progress combine(Progress other) {
            Progress limiting = limit.isAbove(other.limit) ? other : this;
            return new Progress(
                    Math.min(announcedStep, other.announcedStep),
                    limiting.limit,
                    limiting.backlogged,
                    Math.min(creditedStep, other.creditedStep),
                    Math.max(stepBytes, other.stepBytes),
                    Math.min(firstRowNanos, other.firstRowNanos),
                    Position.min(committed, other.committed),
                    standby || other.standby);
        }
    }

    /**
     * Announces a step.
     *
     * @param catalogVersion the catalog version that a task must have before it runs the step
     * @param tableChange true if the next step may join another version of a reference table
     * @param backlogged true if the step has a whole row budget, which was waiting for it
     * @param nextRowBudget the rows per reader for the step after this one
     * @param lastCheckpoint the position of the last complete checkpoint
     * @param committed the position up to which all tasks have committed their output
     */
    record StepStart(
            long step,
            Position end,
            long catalogVersion,
            boolean checkpoint,
            boolean planChange,
            boolean tableChange,
            boolean backlogged,
            int nextRowBudget,
            Position lastCheckpoint,
            Position committed)
            implements TaskMessage {
        /** Returns the same step for a shard that writes no state. */
        public StepStart withoutCheckpoint() {
            return new StepStart(
                    step,
                    end,
                    catalogVersion,
                    /* checkpoint= */ false,
                    planChange,
                    /* tableChange= */ isCut(),
                    backlogged,
                    nextRowBudget,
                    lastCheckpoint,
                    committed);
        }

        /** Returns true if no partial aggregate remains in a shard after the step. */
        public boolean isCut() {
            return checkpoint || planChange || tableChange;
        }

        /** Returns true if a checkpoint or a statement waits for the step's commit, or a backlog has delayed its rows. */
        public boolean isUrgent() {
            return checkpoint || planChange || backlogged;
        }
    }

    /**
     * Tells a standby how far the active generation has come. It is the only message between generations. Each one
     * replaces all earlier ones, so any may be lost.
     *
     * @param catalogVersion the catalog version that the last step assumes
     * @param committed the position below which all output is committed
     * @param checkpoint the position of the last complete checkpoint
     * @param stepEnds the ends of all announced steps above {@code committed}, at which writers may commit
     */
    record ActiveSteps(long catalogVersion, Position committed, Position checkpoint, List<Position> stepEnds)
            implements TaskMessage {}

    /**
     * Carries output of {@code stage} over one hop of the shuffle.
     *
     * @param sequencerNumber is {@link Announcement#sequencerNumber}
     * @param relayed true on the second hop, on which every shuffle message is for the bundle's receiver
     * @param continued true if one of the tasks that the bundle speaks for needs another round
     */
    record Bundle(
            long step,
            int sequencerNumber,
            int stage,
            int round,
            boolean relayed,
            boolean continued,
            List<ShuffleMessage> shuffleMessages)
            implements TaskMessage {}

    /** Repeats a stop that the output of a stage carries, for the copies that do not use that output. */
    record QueryStopped(int queryId, String reason) implements TaskMessage {}

    /** Tells the sender of a {@link Bundle#continued} bundle in a single row that it may send the next round. */
    record RoundReceipt(long step, int sequencerNumber, int stage, int round) implements TaskMessage {}

    /**
     * Asks a new sequencer for its steps, or the current one on behalf of a new replica. The sender accepts none from another afterwards.
     *
     * @param sequencerNumber the last sequencer with which {@code steps} agreed, or 0
     * @param lastStep is negative for a replica that has yet to get its first {@link StepSync}
     * @param steps the most recent ones
     */
    record StepReport(int sequencerNumber, long lastStep, List<Announcement> steps) implements TaskMessage {}

    /**
     * Answers a {@link StepReport}. Each later step follows as a {@link StepStart}.
     *
     * @param lastCut the end of {@code lastStep}, or null unless a replica can start there
     * @param steps those from the reported last one to {@code lastStep}
     */
    record StepSync(long lastStep, @Nullable Position lastCut, List<Announcement> steps) implements TaskMessage {}

    /** Carries {@code content} from shard {@code sender} to shard {@code receiver}, for the checkpoint at the end of {@code step}. */
    record ShardEnvelope(int sender, int receiver, long step, ShardMessage content) implements TaskMessage {}
}
