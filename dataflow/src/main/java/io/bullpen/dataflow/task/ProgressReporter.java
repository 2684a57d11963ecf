package io.bullpen.dataflow.task;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the progress of a task with that of its subtree, and passes on each change. */
final class ProgressReporter {
    private final TaskContext context;
    private final Consumer<TaskMessage.Progress> receiver;
    private final Map<Integer, TaskMessage.Progress> progressByTask = new HashMap<>();
    private TaskMessage.@Nullable Progress reported;
    private boolean reportScheduled;

    ProgressReporter(TaskContext context, Consumer<TaskMessage.Progress> receiver) {
        this.context = context;
        this.receiver = receiver;
    }

    /** Takes the progress of this task, or of the subtree of one of its children. */
    void onProgress(int task, TaskMessage.Progress progress) {
        if (!progress.equals(progressByTask.put(task, progress))) {
            scheduleReport();
        }
    }

    void repeatReport() {
        reported = null;
        scheduleReport();
    }

    /** One report covers all messages that are already queued. */
    private void scheduleReport() {
        if (reportScheduled
                || progressByTask.size() <= context.tree().children().size()) {
            return;
        }
        reportScheduled = true;
        context.scope().execute(() -> {
            reportScheduled = false;
            TaskMessage.Progress combined = progressByTask.values().stream()
                    .reduce(TaskMessage.Progress::combine)
                    .orElseThrow();
            if (!combined.equals(reported)) {
                reported = combined;
                receiver.accept(combined);
            }
        });
    }
}
