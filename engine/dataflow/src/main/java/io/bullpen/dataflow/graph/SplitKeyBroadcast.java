package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.StageLink;
import java.util.Arrays;

/**
 * Gives every task the state of the split keys of an ASOF join, in the first step of a plan. The exchange of the right rows
 * then keeps those copies current. A copy that outlives its split is harmless, because a later row supersedes it.
 */
final class SplitKeyBroadcast {
    private final StatefulNode join;
    private final KeyFilter slicedKeys;
    private final KeyFilter ownKeys;
    private final StageLink.Outbox outbox;
    private final int taskCount;
    private boolean sent;

    /** {@code link} leads to the stage of {@code join}. */
    SplitKeyBroadcast(StatefulNode join, KeyFilter slicedKeys, KeyFilter ownKeys, StageLink link, int taskCount) {
        this.join = join;
        this.slicedKeys = slicedKeys;
        this.ownKeys = ownKeys;
        this.taskCount = taskCount;
        outbox = link.addChannel(frames -> frames.forEach(frame -> join.importKeys(frame.bytes())));
    }

    /** Ends each step of the stage before the join. */
    void sendState() {
        if (sent) {
            return;
        }
        sent = true;
        ByteSlice state = join.exportKeys((keys, keyCount) -> {
            int[] owned = ownKeys.selectKeys(keys, keyCount);
            return Arrays.stream(slicedKeys.selectKeys(keys, keyCount))
                    .filter(row -> Arrays.binarySearch(owned, row) >= 0)
                    .toArray();
        });
        for (int task = 0; state != null && task < taskCount; task++) {
            outbox.sendFrame(task, frame -> frame.writeBytes(state.array(), state.offset(), state.length()));
        }
    }
}
