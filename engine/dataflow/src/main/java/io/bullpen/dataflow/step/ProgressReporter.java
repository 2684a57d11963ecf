package io.bullpen.dataflow.step;

import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the progress of a task with that of its subtree, and passes on each change. */
public final class ProgressReporter {
    /** The steps by which an owner may trail its replica. It buffers their input, and the replica their output. */
    private static final int MAX_OWNER_LAG_STEPS = 8;

    private final TaskLinks links;
    private final Scope scope;
    private final Consumer<TaskMessage.Progress> receiver;
    private final Map<TaskId, TaskMessage.Progress> progressByCopy = new HashMap<>();
    private final Set<Integer> scheduledDelays = new HashSet<>();

    /** An inner task of the tree collects watermarks for this long, or the root would get one message per fetch. */
    private final int watermarkDelayMillis;

    private TaskMessage.@Nullable Progress reported;

    public ProgressReporter(
            TaskLinks links, Scope scope, int fetchIntervalMillis, Consumer<TaskMessage.Progress> receiver) {
        this.links = links;
        this.scope = scope;
        this.receiver = receiver;
        boolean inner = !links.isSequencerTask() && !links.listChildren().isEmpty();
        watermarkDelayMillis = inner ? fetchIntervalMillis / 2 : 0;
    }

    /** Takes the progress of this task, of one of its replicas, or of the subtree of a copy of one of its children. */
    public void onProgress(TaskId copy, TaskMessage.Progress progress) {
        TaskMessage.Progress previous = progressByCopy.put(copy, progress);
        if (!progress.equals(previous)) {
            scheduleReport(previous != null && progress.differsOnlyInWatermark(previous) ? watermarkDelayMillis : 0);
        }
    }

    /** A replica sends its first report to a sequencer that knows it. */
    public void onCopiesChanged() {
        progressByCopy.keySet().removeIf(copy -> !links.listCopies(copy.index()).contains(copy));
        scheduleReport(0);
    }

    public void repeatReport() {
        reported = null;
        scheduleReport(0);
    }

    /** One report covers all messages that are queued until it is due. */
    private void scheduleReport(int delayMillis) {
        if (scheduledDelays.add(delayMillis)) {
            scope.schedule(delayMillis, () -> {
                scheduledDelays.remove(delayMillis);
                sendReport();
            });
        }
    }

    private void sendReport() {
        TaskMessage.Progress combined =
                links.isSequencerTask() ? combineCopies(links.getTaskIndex()) : progressByCopy.get(links.getId());
        for (int child : links.listChildren()) {
            TaskMessage.Progress ofChild = combineCopies(child);
            combined = combined == null || ofChild == null ? null : combined.combine(ofChild);
        }
        if (combined != null && !combined.equals(reported)) {
            reported = combined;
            receiver.accept(combined);
        }
    }

    /** A step needs only one copy of {@code task}. In a backlog the owner sets the pace, because no step is faster than its commit. */
    private TaskMessage.@Nullable Progress combineCopies(int task) {
        TaskId ownerId = links.getOwner(task);
        TaskMessage.Progress owner = progressByCopy.get(ownerId);
        if (owner == null) {
            return null;
        }
        List<TaskMessage.Progress> copies = links.listCopies(task).stream()
                .map(progressByCopy::get)
                .filter(Objects::nonNull)
                .toList();
        TaskMessage.Progress reader = Collections.max(
                copies,
                Comparator.comparingLong(TaskMessage.Progress::announcedStep)
                        .thenComparing(TaskMessage.Progress::limit));
        TaskMessage.Progress fastest = reader.backlogged()
                ? owner
                : Collections.max(copies, Comparator.comparingLong(TaskMessage.Progress::creditedStep));
        return new TaskMessage.Progress(
                reader.announcedStep(),
                reader.limit(),
                reader.backlogged(),
                Math.min(fastest.creditedStep(), owner.creditedStep() + MAX_OWNER_LAG_STEPS),
                fastest.stepBytes(),
                reader.firstRowNanos(),
                owner.committed(),
                // The limit of a replica depends only on leader epochs that its owner has stored.
                owner.standby() && !links.isAddedCopy(ownerId));
    }
}
