package io.bullpen.reference.execution;

import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Implements {@link SessionAggregateNode}. */
final class SessionAggregation implements RowOperator {
    private final SessionAggregateNode node;
    private final KeyedInput input;
    private final Map<List<@Nullable Object>, OpenSession> sessionsByKey = new HashMap<>();

    private record OpenSession(List<@Nullable Object> key, long startNanos, long endNanos, GroupContents contents) {}

    SessionAggregation(SessionAggregateNode node, Interpreter interpreter, Parallelism parallelism) {
        this.node = node;
        input = new KeyedInput(
                interpreter.bindExpressions(RowOperators.listExpressions(node.keys())),
                node.calls().stream().map(interpreter::bindArgument).toList(),
                parallelism);
    }

    @Override
    public boolean hasState() {
        return true;
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        long unitNanos = Math.powExact(10L, 9 - node.windowEnd().type().precision());
        List<OpenSession> ended = new ArrayList<>();
        for (KeyedInput.Entry entry : input.evaluateRows(rows, output)) {
            List<@Nullable Object> key = entry.row().key();
            long timeNanos = Math.floorDiv(entry.row().timeNanos(), unitNanos) * unitNanos;
            OpenSession previous = sessionsByKey.get(key);
            if (previous != null && previous.endNanos() <= timeNanos) {
                ended.add(previous);
                previous = null;
            }
            GroupContents contents = previous == null ? new GroupContents(node.calls()) : previous.contents();
            contents.addEntry(entry);
            sessionsByKey.put(
                    key,
                    new OpenSession(
                            key,
                            previous == null ? timeNanos : previous.startNanos(),
                            timeNanos + node.gapNanos(),
                            contents));
        }
        sessionsByKey.values().stream()
                .filter(session -> session.endNanos() <= watermarkNanos)
                .forEach(ended::add);
        sessionsByKey.values().removeIf(session -> session.endNanos() <= watermarkNanos);
        ended.stream()
                .map(session ->
                        session.contents().computeResult(session.key(), session.startNanos(), session.endNanos()))
                .sorted(EventRow.WINDOW_ORDER)
                .forEach(output::addRow);
    }
}
