package io.bullpen.session.inspect;

import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TopNNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.session.read.TimeRange;
import io.bullpen.session.value.MemoryCharge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Some of the rows that enter a keyed operator, as disjoint inclusive intervals of positions for each key. */
final class RowSet {
    private static final int MAX_INTERVAL_COUNT = 100_000;
    private static final int MAX_KEY_MEBIBYTES = 24;

    private final LogicalNode consumer;
    private final int inputIndex;
    private final Map<List<@Nullable Object>, NavigableMap<Position, Position>> intervalsByKey = new HashMap<>();
    /** The statement has reserved this memory in advance. */
    private final MemoryCharge memory =
            new MemoryCharge(MAX_KEY_MEBIBYTES, "the keys from which the results derive", _ -> {});

    private TimeRange times = TimeRange.EMPTY;
    private int intervalCount;

    RowSet(LogicalNode consumer, int inputIndex) {
        this.consumer = consumer;
        this.inputIndex = inputIndex;
    }

    LogicalNode getInput() {
        return consumer.getInputs().get(inputIndex);
    }

    List<Expression> getKeys() {
        return consumer.getInputRequirements().get(inputIndex).groupKeys();
    }

    /** Returns the expressions besides the keys in which an error makes the operator remove a row. */
    List<Expression> listArguments() {
        List<AggregateCall> calls = switch (consumer) {
            case WindowAggregateNode aggregate -> aggregate.calls();
            case SessionAggregateNode sessions -> sessions.calls();
            case ChangesNode changes -> changes.calls();
            case OverNode over -> over.calls().stream().map(OverCall::aggregate).toList();
            case ScanNode _,
                    FilterNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    GapFillNode _,
                    LatestNode _,
                    TopNNode _,
                    UnionNode _,
                    StreamJoinNode _ -> List.of();
        };
        return calls.stream()
                .flatMap(call -> call.listInputs().stream())
                .distinct()
                .toList();
    }

    void addInterval(List<@Nullable Object> key, Position first, Position last) {
        NavigableMap<Position, Position> intervals =
                intervalsByKey.computeIfAbsent(RowValues.normalizeValues(key), _ -> new TreeMap<>());
        memory.addBytes(intervals.isEmpty() ? MemoryCharge.estimateBytes(key) : 0);
        Position start = contains(key, first) ? Objects.requireNonNull(intervals.floorKey(first)) : first;
        Map<Position, Position> overlapped = intervals.subMap(start, true, last, true);
        Position end = overlapped.values().stream().reduce(last, Position::max);
        intervalCount += 1 - overlapped.size();
        overlapped.clear();
        intervals.put(start, end);
        times = times.span(new TimeRange(first.timeNanos(), last.roundUpToTime() - 1));
        if (intervalCount > MAX_INTERVAL_COUNT) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the results derive from more than %d groups, frames or joined rows; select fewer results"
                            .formatted(MAX_INTERVAL_COUNT));
        }
    }

    boolean contains(List<@Nullable Object> key, Position position) {
        Map.Entry<Position, Position> interval = intervalsByKey
                .getOrDefault(RowValues.normalizeValues(key), Collections.emptyNavigableMap())
                .floorEntry(position);
        return interval != null && !position.isAbove(interval.getValue());
    }

    /** Returns a condition on the key and the time that all of these rows satisfy. It does not change the positions of rows. */
    Expression buildPredicate() {
        List<Expression> conjuncts = new ArrayList<>(List.of(times.toPredicate()));
        if (intervalsByKey.size() == 1) {
            List<@Nullable Object> values = intervalsByKey.keySet().iterator().next();
            for (int index = 0; index < values.size(); index++) {
                Expression key = getKeys().get(index);
                if (values.get(index) != null && key.type().kind() != TypeKind.DOUBLE) {
                    conjuncts.add(new Call(
                            ScalarFunction.EQUAL,
                            List.of(key, Literal.of(values.get(index), key.type())),
                            SqlType.BOOLEAN));
                }
            }
        }
        return Expressions.combineConjuncts(conjuncts);
    }
}
