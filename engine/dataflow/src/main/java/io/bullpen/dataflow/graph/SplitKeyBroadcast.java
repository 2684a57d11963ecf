package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.ColdKeys;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.StatefulOperator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives every task the state of the split keys of an ASOF join, in the first step of a plan. The exchange of the right rows
 * then keeps those copies current. A copy that outlives its split is harmless, because a later row supersedes it.
 */
final class SplitKeyBroadcast {
    private final StatefulNode join;
    private final StatefulOperator.KeyFilter slicedKeys;
    private final StatefulOperator.KeyFilter ownKeys;
    private final StageLink.Outbox outbox;
    private final int taskCount;
    private boolean sent;

    /** {@code link} leads to the stage of {@code join}. */
    SplitKeyBroadcast(
            StatefulNode join,
            StatefulOperator.KeyFilter slicedKeys,
            StatefulOperator.KeyFilter ownKeys,
            StageLink link,
            int taskCount) {
        this.join = join;
        this.slicedKeys = slicedKeys;
        this.ownKeys = ownKeys;
        this.taskCount = taskCount;
        join.setSlicedKeys(slicedKeys);
        outbox = link.addChannel(frames ->
                frames.forEach(frame -> join.getInstance().restoreState(List.of(frame.bytes()), ColdKeys.ALL_KEYS)));
    }

    /** Ends each step of the stage before the join. */
    void sendState() {
        if (sent) {
            return;
        }
        sent = true;
        StatefulOperator.KeyList keys = join.getInstance().listKeys();
        int[] indexes = IntStream.range(0, keys.size()).toArray();
        for (StatefulOperator.KeyFilter filter : List.of(slicedKeys, ownKeys)) {
            int[] candidates = indexes;
            indexes = Arrays.stream(filter.selectKeys(keys.gatherKeys(candidates), candidates.length))
                    .map(row -> candidates[row])
                    .toArray();
        }
        int[] selected = indexes;
        for (int task = 0; selected.length > 0 && task < taskCount; task++) {
            outbox.sendFrame(task, frame -> keys.writeSnapshot(frame, selected));
        }
    }
}
