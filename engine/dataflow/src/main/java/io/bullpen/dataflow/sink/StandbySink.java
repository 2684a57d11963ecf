package io.bullpen.dataflow.sink;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the output of a standby's task until the active generation has committed it. After a takeover, it passes on
 * what that generation has not committed.
 *
 * <p>A standby that is catching up takes steps of its own below the committed position, and a writer's stored position
 * can lie inside one, because steps without rows store none. Such a step is dropped whole:
 *
 * <pre>
 * active    commits rows up to 10, has none for this writer up to 30, and reports 30 as committed
 * standby   computes the step from 0 to 30, takes over, and reads position 10
 * </pre>
 */
public final class StandbySink implements TaskSink {
    private final TaskSink target;
    private final Scheduler clock;
    private final long maxHeldBytes;
    private final Deque<HeldStep> steps = new ArrayDeque<>();
    private final Deque<HeldSideOutput> sideOutputs = new ArrayDeque<>();
    private long heldBytes;
    private Position computed;
    private Position committed = Position.BEGINNING;
    private OptionalLong caughtUpMillis = OptionalLong.empty();
    /** What the fenced generation has committed, or null before the takeover. */
    private Generation.@Nullable Recovery inherited;

    private Predicate<SourcePoint> isReleased = _ -> false;

    private record HeldStep(Position start, Position end, List<PagedChunk> chunks) {
        long countBytes() {
            return chunks.stream()
                    .mapToLong(chunk -> chunk.records().getLength())
                    .sum();
        }

        boolean isCoveredBy(Position stored) {
            return stored.isAbove(start) || stored.equals(end);
        }
    }

    private record HeldSideOutput(SourcePoint source, RecordChunk record) {}

    /** Starts at position {@code start}, and is full when it holds more than {@code maxHeldBytes}. */
    public StandbySink(TaskSink target, Scheduler clock, Position start, long maxHeldBytes) {
        this.target = target;
        this.clock = clock;
        this.maxHeldBytes = maxHeldBytes;
        computed = start;
    }

    /** Takes the position below which the active generation has committed all output. */
    public void onCommitted(Position position) {
        committed = Position.max(committed, position);
        if (!committed.isAbove(computed)) {
            caughtUpMillis = OptionalLong.of(clock.getElapsedMillis());
        }
        discardCommittedSteps();
        while (!sideOutputs.isEmpty() && isCommitted(sideOutputs.getFirst().source())) {
            heldBytes -= sideOutputs.removeFirst().record().records().length();
        }
    }

    /**
     * Commits the held output that {@code recovery} does not cover.
     *
     * @param isReleased tells whether the side output of a record has moved to another dataflow since it was read. It
     *     applies until {@link #finishTakeover}.
     */
    public void takeOver(Generation.Recovery recovery, Predicate<SourcePoint> isReleased) {
        inherited = recovery;
        // A cut may now fall into steps that had no rows in the fenced generation.
        committed = getCommittedPosition();
        this.isReleased = isReleased;
        sideOutputs.forEach(output -> addSideOutput(output.source(), output.record()));
        sideOutputs.clear();
        List<HeldStep> uncommitted =
                steps.stream().map(step -> dropCommittedChunks(step, recovery)).toList();
        steps.clear();
        heldBytes = 0;
        var _ = target.requireReadPositions();
        // The oldest results are the latest, so their commit does not wait for the encoding and the transfer of the
        // others.
        List<HeldStep> withRows =
                uncommitted.stream().filter(step -> !step.chunks().isEmpty()).toList();
        int olderCount =
                withRows.size() < 2 ? uncommitted.size() : uncommitted.indexOf(withRows.get(withRows.size() / 2));
        commitSteps(uncommitted.subList(0, olderCount));
        commitSteps(uncommitted.subList(olderCount, uncommitted.size()));
    }

    /** Notes that every side output that was read before the takeover has been added. */
    public void finishTakeover() {
        isReleased = _ -> false;
    }

    /** A standby takes no checkpoint, so nothing waits for the future of a held step, which never completes. */
    @Override
    public CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks) {
        HeldStep step = new HeldStep(computed, end, chunks);
        computed = end;
        if (inherited != null) {
            return target.addStep(end, dropCommittedChunks(step, inherited).chunks());
        }
        steps.add(step);
        heldBytes += step.countBytes();
        discardCommittedSteps();
        return new CompletableFuture<>();
    }

    /** Only whole steps are compared with what the active generation has committed. */
    @Override
    public boolean tryAddResults(Position end, List<PagedChunk> chunks) {
        return inherited != null
                && computed.isAbove(Position.max(
                        inherited.findReplayEnd(), inherited.checkpoint().position()))
                && target.tryAddResults(end, chunks);
    }

    @Override
    public void addSideOutput(SourcePoint source, RecordChunk record) {
        if (inherited != null) {
            if (source.offset() >= inherited.sideOutputOffsets().getOrDefault(source.partition(), 0L)
                    && !isReleased.test(source)) {
                target.addSideOutput(source, record);
            }
        } else if (!isCommitted(source)) {
            sideOutputs.add(new HeldSideOutput(source, record));
            heldBytes += record.records().length();
        }
    }

    @Override
    public void setReadPosition(int sourcePartition, ReadPosition readPosition) {
        target.setReadPosition(sourcePartition, readPosition);
    }

    /** A standby's steps use only records for which the active generation has stored what it requires. */
    @Override
    public CompletableFuture<Void> requireReadPositions() {
        return isHolding() ? CompletableFuture.allOf() : target.requireReadPositions();
    }

    @Override
    public void expediteCommit() {
        target.expediteCommit();
    }

    @Override
    public void flush() {
        target.flush();
    }

    @Override
    public boolean isFull() {
        return heldBytes > maxHeldBytes || target.isFull();
    }

    /** Returns true until the takeover. */
    public boolean isHolding() {
        return inherited == null;
    }

    public long getHeldBytes() {
        return heldBytes;
    }

    /** Returns the position below which this task has discarded its output. */
    public Position getCommittedPosition() {
        return Position.min(committed, computed);
    }

    /** Returns null after the takeover. */
    public TaskStatus.@Nullable StandbyStatus sampleStatus() {
        long lagMillis =
                caughtUpMillis.isEmpty() ? Long.MAX_VALUE : clock.getElapsedMillis() - caughtUpMillis.getAsLong();
        return isHolding() ? new TaskStatus.StandbyStatus(computed, lagMillis) : null;
    }

    private void discardCommittedSteps() {
        while (!steps.isEmpty() && !steps.getFirst().end().isAbove(committed)) {
            HeldStep step = steps.removeFirst();
            heldBytes -= step.countBytes();
            step.chunks().forEach(chunk -> chunk.records().release());
        }
    }

    /** A step passes the watermark before a record only after its reader has added that record's side output. */
    private boolean isCommitted(SourcePoint source) {
        return committed.timeNanos() > source.watermarkNanos();
    }

    private void commitSteps(List<HeldStep> uncommitted) {
        for (HeldStep step : uncommitted) {
            var _ = target.addStep(step.end(), step.chunks());
        }
        target.expediteCommit();
        target.flush();
    }

    private static HeldStep dropCommittedChunks(HeldStep step, Generation.Recovery recovery) {
        List<PagedChunk> uncommitted = new ArrayList<>();
        for (PagedChunk chunk : step.chunks()) {
            // A query that ended before the checkpoint may have left the catalog, and then has no position.
            if (step.isCoveredBy(recovery.outputs().getPosition(chunk.queryId(), chunk.output()))
                    || step.isCoveredBy(recovery.checkpoint().position())) {
                chunk.records().release();
            } else {
                uncommitted.add(chunk);
            }
        }
        return new HeldStep(step.start(), step.end(), uncommitted);
    }
}
