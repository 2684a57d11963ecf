package io.bullpen.reference.execution;

import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Implements {@link LogicalNode.Over}. */
final class FrameAggregation implements RowOperator {
    private final List<OverCall> calls;
    private final KeyedInput input;
    private final Map<List<@Nullable Object>, FrameContents[]> framesByKey = new HashMap<>();
    private final long sessionGapNanos;
    private final Map<List<@Nullable Object>, Long> lastTimesByKey = new HashMap<>();

    FrameAggregation(LogicalNode.Over node, Interpreter interpreter, Parallelism parallelism) {
        calls = node.calls();
        sessionGapNanos = node.sessionGapNanos();
        input = new KeyedInput(
                interpreter.bindExpressions(node.keys()),
                calls.stream()
                        .map(OverCall::aggregate)
                        .map(interpreter::bindArgument)
                        .toList(),
                parallelism);
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        KeyedInput.forEachTime(input.evaluateRows(rows, output), peers -> {
            if (sessionGapNanos > 0) {
                peers.forEach(entry -> resetAfterGap(entry.row()));
            }
            peers.forEach(entry -> appendRow(entry, /* includesLaterPeers= */ true));
            for (KeyedInput.Entry entry : peers) {
                appendRow(entry, /* includesLaterPeers= */ false);
                output.addRow(entry.row().appendValues(computeResults(entry)));
            }
        });
    }

    private void resetAfterGap(EventRow row) {
        Long lastNanos = lastTimesByKey.put(row.key(), row.timeNanos());
        if (lastNanos != null && Long.compareUnsigned(row.timeNanos() - lastNanos, sessionGapNanos) >= 0) {
            framesByKey.remove(row.key());
        }
    }

    private void appendRow(KeyedInput.Entry entry, boolean includesLaterPeers) {
        for (int index = 0; index < calls.size(); index++) {
            if (calls.get(index).frame().includesLaterPeers() == includesLaterPeers) {
                getFrames(entry)[index].appendRow(entry.row().timeNanos(), entry.arguments()[index]);
            }
        }
    }

    private @Nullable Object[] computeResults(KeyedInput.Entry entry) {
        FrameContents[] frames = getFrames(entry);
        @Nullable Object[] results = new Object[frames.length];
        for (int index = 0; index < results.length; index++) {
            results[index] = frames[index].computeResult(entry.arguments()[index]);
        }
        return results;
    }

    private FrameContents[] getFrames(KeyedInput.Entry entry) {
        return framesByKey.computeIfAbsent(
                entry.row().key(), _ -> calls.stream().map(FrameContents::new).toArray(FrameContents[]::new));
    }
}
