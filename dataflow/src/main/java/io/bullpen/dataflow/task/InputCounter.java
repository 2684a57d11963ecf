package io.bullpen.dataflow.task;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells each task how many messages to expect for a stage, so that a sender without rows for it sends nothing. The
 * counts are summed up the task tree, and the totals are announced down it.
 */
final class InputCounter {
    private final TaskContext context;
    private final Map<StageId, Tally> tallies = new HashMap<>();

    private record StageId(long step, int stage) {}

    private static final class Tally {
        final int[] countsByReceiver;
        int reportCount;

        Tally(int taskCount) {
            countsByReceiver = new int[taskCount];
        }
    }

    InputCounter(TaskContext context) {
        this.context = context;
    }

    /** Adds the messages of this task, or of the subtree of one of its children. */
    void addCounts(TaskMessage.SentCounts sent) {
        StageId id = new StageId(sent.step(), sent.stage());
        Tally tally = tallies.computeIfAbsent(id, _ -> new Tally(context.getTaskCount()));
        int[] totals = tally.countsByReceiver;
        Arrays.setAll(totals, receiver -> totals[receiver] + sent.countsByReceiver()[receiver]);
        tally.reportCount++;
        if (tally.reportCount <= context.tree().children().size()) {
            return;
        }
        tallies.remove(id);
        if (context.tree().isRoot()) {
            context.announceMessage(new TaskMessage.ExpectedCounts(id.step(), id.stage(), totals));
        } else {
            context.sendMessage(context.tree().parent(), new TaskMessage.SentCounts(id.step(), id.stage(), totals));
        }
    }
}
