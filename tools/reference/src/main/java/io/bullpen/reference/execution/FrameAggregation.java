package io.bullpen.reference.execution;

import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Implements {@link OverNode}. */
final class FrameAggregation implements RowOperator {
    private final List<OverCall> calls;
    private final KeyedInput input;
    private final Map<List<@Nullable Object>, FrameContents[]> framesByKey = new HashMap<>();

    /** How long a key's frames outlast its last row, or {@link Frame#UNBOUNDED}. */
    private final long maxIdleNanos;

    /** Oldest first. */
    private final SequencedMap<List<@Nullable Object>, Long> lastTimesByKey = new LinkedHashMap<>();

    FrameAggregation(OverNode node, Interpreter interpreter, Parallelism parallelism) {
        calls = node.calls();
        long frameNanos = calls.stream()
                .map(OverCall::frame)
                .mapToLong(frame -> frame.unit() == Frame.Unit.RANGE ? frame.preceding() : Frame.UNBOUNDED)
                .reduce(0, Math::max);
        maxIdleNanos = node.sessionGapNanos() == 0 ? frameNanos : Math.min(frameNanos, node.sessionGapNanos() - 1);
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
            if (maxIdleNanos != Frame.UNBOUNDED) {
                removeIdleKeys(peers.getFirst().row().timeNanos());
                peers.forEach(entry ->
                        lastTimesByKey.putLast(entry.row().key(), entry.row().timeNanos()));
            }
            peers.forEach(entry -> appendRow(entry, /* includesLaterPeers= */ true));
            for (KeyedInput.Entry entry : peers) {
                appendRow(entry, /* includesLaterPeers= */ false);
                output.addRow(entry.row().appendValues(computeResults(entry)));
            }
        });
    }

    private void removeIdleKeys(long timeNanos) {
        while (!lastTimesByKey.isEmpty()
                && Long.compareUnsigned(timeNanos - lastTimesByKey.firstEntry().getValue(), maxIdleNanos) > 0) {
            framesByKey.remove(lastTimesByKey.pollFirstEntry().getKey());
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
