package io.bullpen.dataflow.step;

import io.bullpen.data.Position;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.CopyOutdatedException;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that one copy of a task has been told, which it takes at its own pace. It runs on the task's protocol thread.
 *
 * <p>When a replica replaces the sequencer, every copy stops listening to the old one and sends the new one its last steps. That one
 * keeps all steps that an owner knows, so no owner has to undo one. A replica that knows a step which was not kept fails:
 *
 * <pre>
 * owner 1      knows steps up to 11, and reports them
 * sequencer    gives step 12 the end 60
 * replica 1    has since got step 12 with the end 50 from the old sequencer, and reports it
 * </pre>
 */
public final class StepFeed {
    /** A copy that has missed more steps than this fails when the sequencer changes. */
    private static final int RETAINED_STEP_COUNT = 64;

    private static final int REPORT_INTERVAL_MILLIS = 100;

    private final TaskLinks links;
    private final Scope scope;
    private final Runnable statusListener;
    private final NavigableMap<Long, Announcement> steps = new TreeMap<>();

    /** Reports can arrive before this task learns that it is the sequencer. */
    private final Map<TaskId, TaskMessage.StepReport> reports = new HashMap<>();

    /** When each unfinished step has arrived. */
    private final NavigableMap<Long, Long> arrivalMillisByStep = new ConcurrentSkipListMap<>();

    private Runnable listener = () -> {};
    private int sequencerNumber;
    private volatile int agreedNumber;
    private volatile @Nullable Position inputStart;
    private long lastStep;
    private long takenStep;

    /** The first step follows {@code startStep}, except in a replica. {@code statusListener} runs when {@link #getAgreedNumber} has changed. */
    StepFeed(TaskLinks links, Scope scope, long startStep, Runnable statusListener) {
        this.links = links;
        this.scope = scope;
        this.statusListener = statusListener;
        if (links.startedAsReplica()) {
            lastStep = -1;
        } else {
            sequencerNumber = links.getId().generation();
            agreedNumber = sequencerNumber;
            lastStep = startStep;
            takenStep = startStep;
        }
    }

    /** {@code newListener} runs after each new step, report or sequencer. */
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Returns {@link CopyStatus#sequencerNumber}. Any thread may call it. */
    public int getAgreedNumber() {
        return agreedNumber;
    }

    /** Returns {@link CopyStatus#inputStart}. Any thread may call it. */
    public @Nullable Position getInputStart() {
        return inputStart;
    }

    /** Returns the time since the oldest unfinished step has arrived, or 0. Any thread may call it. */
    public long measureStepAgeMillis() {
        Map.Entry<Long, Long> oldest = arrivalMillisByStep.firstEntry();
        return oldest == null ? 0 : scope.getElapsedMillis() - oldest.getValue();
    }

    /** Returns true if {@code sender} is the sequencer that this copy follows. */
    public boolean isSequencer(TaskId sender) {
        return agreedNumber == sequencerNumber && sender.generation() == agreedNumber;
    }

    /** Returns the next step, unless that is unknown or above {@code maxStep}. */
    public Optional<Announcement> pollStep(long maxStep) {
        Announcement next = takenStep < maxStep ? steps.get(takenStep + 1) : null;
        takenStep += next == null ? 0 : 1;
        return Optional.ofNullable(next);
    }

    /** Drops the steps that end at or below {@code position}, and returns the number of the last step that is taken or dropped. */
    public long skipSteps(Position position) {
        takenStep += steps.tailMap(takenStep, false).values().stream()
                .takeWhile(step -> !step.start().end().isAbove(position))
                .count();
        return takenStep;
    }

    void finishSteps(long step) {
        arrivalMillisByStep.headMap(step, true).clear();
    }

    /** Follows {@link TaskLinks#onCatalog}. */
    void followSequencer() {
        int number = links.getOwner(TaskLinks.SEQUENCER_TASK).generation();
        if (number != sequencerNumber) {
            sequencerNumber = number;
            sendReport(number);
        }
    }

    /** A link that failed and reconnected has lost an announcement. Its sender reports that link. */
    void onStepStart(TaskId sender, TaskMessage.StepStart start) {
        if (isSequencer(sender)) {
            addStep(new Announcement(agreedNumber, start));
            listener.run();
        }
    }

    void onReport(TaskId sender, TaskMessage.StepReport report) {
        reports.put(sender, report);
        listener.run();
    }

    void onSync(TaskId sender, TaskMessage.StepSync sync) {
        if (sender.generation() != sequencerNumber || agreedNumber == sequencerNumber) {
            return;
        }
        if (lastStep < 0) {
            lastStep = sync.lastStep();
            takenStep = lastStep;
            inputStart = sync.lastCut();
        }
        Announcement known = steps.get(lastStep);
        sync.steps().forEach(this::addStep);
        if (lastStep != sync.lastStep() || (known != null && !sync.steps().contains(known))) {
            throw createMismatch(known == null ? lastStep : known.getStep(), sync.lastStep());
        }
        agreeWithSequencer();
        listener.run();
    }

    Optional<TaskMessage.StepReport> takeReport(TaskId sender) {
        return Optional.ofNullable(reports.remove(sender));
    }

    /** Makes this task the sequencer and returns true, if the owners of all tasks have reported their steps. */
    boolean tryAdoptSteps() {
        if (!IntStream.range(0, links.getTaskCount()).mapToObj(links::getOwner).allMatch(reports::containsKey)) {
            return false;
        }
        // An owner that has not agreed with the predecessor knows no more steps than this task does.
        SortedMap<Long, Announcement> reported = new TreeMap<>();
        reports.values().stream()
                .filter(report -> report.sequencerNumber() == agreedNumber)
                .flatMap(report -> report.steps().stream())
                .forEach(step -> reported.put(step.getStep(), step));
        reported.values().forEach(this::addStep);
        if (!reported.isEmpty() && reported.lastKey() > lastStep) {
            throw createMismatch(lastStep, reported.lastKey());
        }
        agreeWithSequencer();
        return true;
    }

    /** Adds a step of the sequencer in this task. */
    void addOwnStep(TaskMessage.StepStart start) {
        addStep(new Announcement(agreedNumber, start));
        scope.execute(listener);
    }

    long getLastStep() {
        return lastStep;
    }

    Optional<TaskMessage.StepStart> findLastStep() {
        return Optional.ofNullable(steps.get(lastStep)).map(Announcement::start);
    }

    /** Answers {@code report}. */
    TaskMessage.StepSync createSync(TaskMessage.StepReport report, @Nullable Position lastCut) {
        return new TaskMessage.StepSync(
                lastStep,
                lastCut,
                report.lastStep() < 0
                        ? List.of()
                        : List.copyOf(steps.tailMap(report.lastStep()).values()));
    }

    private void addStep(Announcement step) {
        if (step.getStep() == lastStep + 1) {
            steps.put(++lastStep, step);
            if (inputStart == null && (step.start().checkpoint() || step.start().planChange())) {
                inputStart = step.start().end();
            }
            arrivalMillisByStep.put(lastStep, scope.getElapsedMillis());
            steps.headMap(Math.min(takenStep, lastStep - RETAINED_STEP_COUNT), true)
                    .clear();
        }
    }

    private static CopyOutdatedException createMismatch(long ownStep, long otherStep) {
        return new CopyOutdatedException(
                "the steps up to %d of this copy do not lead to step %d after a change of the sequencer"
                        .formatted(ownStep, otherStep));
    }

    private void agreeWithSequencer() {
        agreedNumber = sequencerNumber;
        statusListener.run();
    }

    /** The sequencer's worker may not run its task yet. */
    private void sendReport(int receiverNumber) {
        if (receiverNumber == sequencerNumber && agreedNumber != sequencerNumber) {
            List<Announcement> recent = List.copyOf(
                    steps.tailMap(lastStep - RETAINED_STEP_COUNT, false).values());
            links.sendMessage(TaskLinks.SEQUENCER_TASK, new TaskMessage.StepReport(agreedNumber, lastStep, recent));
            scope.schedule(REPORT_INTERVAL_MILLIS, () -> sendReport(receiverNumber));
        }
    }
}
