package io.bullpen.dataflow.protocol;

import io.bullpen.environment.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Times the steps of one task, and keeps those that were committed last. Any thread may call it. */
public final class StepHistory {
    private static final int MAX_STEP_COUNT = 32;

    private final Scheduler clock;
    private final int shardCount;
    private final Map<Long, OpenStep> openSteps = new HashMap<>();
    private final Deque<StepTiming> committedSteps = new ArrayDeque<>();

    private record OpenStep(long endNanos, long announcedMillis, List<StepTiming.StageTiming> stages) {}

    /** The busy time and the rows of a stage are means over the {@code shardCount} shards of the task. */
    public StepHistory(Scheduler clock, int shardCount) {
        this.shardCount = shardCount;
        this.clock = clock;
    }

    public synchronized void onStepStart(TaskMessage.StepStart start) {
        openSteps.put(start.step(), new OpenStep(start.end().timeNanos(), clock.getEpochMillis(), new ArrayList<>()));
    }

    /** Adds a part of a stage that has just ended, after {@code busyNanos}. The first parts of the stages arrive in order. */
    public synchronized void addWork(long step, int stage, long busyNanos, long rowCount) {
        List<StepTiming.StageTiming> stages =
                Objects.requireNonNull(openSteps.get(step)).stages();
        long nowMillis = clock.getEpochMillis();
        if (stage == stages.size()) {
            stages.add(new StepTiming.StageTiming(nowMillis - busyNanos / 1_000_000, nowMillis, 0, 0));
        }
        StepTiming.StageTiming earlier = stages.get(stage);
        stages.set(
                stage,
                new StepTiming.StageTiming(
                        Math.min(earlier.startMillis(), nowMillis - busyNanos / 1_000_000),
                        nowMillis,
                        earlier.busyMicros() + busyNanos / 1000 / shardCount,
                        earlier.rowCount() + Math.ceilDiv(rowCount, shardCount)));
    }

    /** Records that the sink has the output of {@code step}. The step is forgotten if {@code committed} never completes. */
    public synchronized void finishStep(long step, CompletableFuture<?> committed) {
        addWork(step, Objects.requireNonNull(openSteps.get(step)).stages().size(), 0, 0);
        OpenStep finished = Objects.requireNonNull(openSteps.remove(step));
        var _ = committed.thenRun(() -> addCommitted(new StepTiming(
                step, finished.endNanos(), finished.announcedMillis(), finished.stages(), clock.getEpochMillis())));
    }

    public synchronized List<StepTiming> listSteps() {
        return List.copyOf(committedSteps);
    }

    private synchronized void addCommitted(StepTiming timing) {
        committedSteps.addLast(timing);
        if (committedSteps.size() > MAX_STEP_COUNT) {
            committedSteps.removeFirst();
        }
    }
}
