package io.bullpen.dataflow.step;

import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the progress of a task with that of its subtree, and passes on each change. */
public final class ProgressReporter {
    private final TaskLinks links;
    private final Scope scope;
    private final Consumer<TaskMessage.Progress> receiver;
    private final Map<Integer, TaskMessage.Progress> progressByTask = new HashMap<>();
    private final Set<Integer> scheduledDelays = new HashSet<>();

    /** An inner task of the tree collects watermarks for this long, or the root would get one message per fetch. */
    private final int watermarkDelayMillis;

    private TaskMessage.@Nullable Progress reported;

    public ProgressReporter(
            TaskLinks links, Scope scope, int fetchIntervalMillis, Consumer<TaskMessage.Progress> receiver) {
        this.links = links;
        this.scope = scope;
        this.receiver = receiver;
        boolean inner = !links.isSequencerTask() && links.getChildCount() > 0;
        watermarkDelayMillis = inner ? fetchIntervalMillis / 2 : 0;
    }

    /** Takes the progress of this task, or of the subtree of one of its children. */
    public void onProgress(int task, TaskMessage.Progress progress) {
        TaskMessage.Progress previous = progressByTask.put(task, progress);
        if (!progress.equals(previous)) {
            scheduleReport(previous != null && progress.differsOnlyInWatermark(previous) ? watermarkDelayMillis : 0);
        }
    }

    public void repeatReport() {
        reported = null;
        scheduleReport(0);
    }

    /** One report covers all messages that are queued until it is due. */
    private void scheduleReport(int delayMillis) {
        if (progressByTask.size() > links.getChildCount() && scheduledDelays.add(delayMillis)) {
            scope.schedule(delayMillis, () -> {
                scheduledDelays.remove(delayMillis);
                sendReport();
            });
        }
    }

    private void sendReport() {
        TaskMessage.Progress combined = progressByTask.values().stream()
                .reduce(TaskMessage.Progress::combine)
                .orElseThrow();
        if (!combined.equals(reported)) {
            reported = combined;
            receiver.accept(combined);
        }
    }
}
