package io.bullpen.session.inspect;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.session.read.KeyPushdown;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The rule by which a result of a keyed operator derives from its input: it is computed from spans of the rows of one key.
 *
 * @param node the operator, with the further columns that {@code spans} read
 */
record Derivation(LogicalNode node, List<Span> spans) {
    private static final Frame EARLIER_PEERS = new Frame(Frame.Unit.RANGE, 0, true);

    /** Identifies a row within its key, by its event time and its number among the rows with that time. */
    record RowPosition(Expression time, Expression peerNumber) {
        static RowPosition before(Expression time) {
            return new RowPosition(time, Literal.of(Long.MIN_VALUE, SqlType.BIGINT));
        }
    }

    /** The rows from {@code first} to {@code last} that have {@code key}, in one input of {@code consumer}. */
    record Span(LogicalNode consumer, int inputIndex, List<Expression> key, RowPosition first, RowPosition last) {
        List<Expression> listExpressions() {
            return Probe.concatenate(key, List.of(first.time(), first.peerNumber(), last.time(), last.peerNumber()));
        }
    }

    /** Rows that have their position in two further columns. */
    record NumberedRows(LogicalNode node, RowPosition position) {
        static NumberedRows of(LogicalNode input, List<Expression> keys, String prefix) {
            var time = new AggregateCall(
                    prefix + "_time",
                    AggregateFunction.LAST_VALUE,
                    PhysicalOperator.TIME,
                    PhysicalOperator.TIME.type());
            var number = new AggregateCall(prefix + "_peer", AggregateFunction.COUNT, null, SqlType.BIGINT);
            List<OverCall> calls =
                    List.of(new OverCall(time, EARLIER_PEERS, 0), new OverCall(number, EARLIER_PEERS, 0));
            return new NumberedRows(
                    new OverNode(input, keys, calls, 0), new RowPosition(time.toReference(), number.toReference()));
        }
    }

    static Derivation of(LogicalNode node) {
        return switch (node) {
            case WindowAggregateNode aggregate ->
                deriveFromWindow(node, node, aggregate.windowStart(), aggregate.windowEnd());
            case SessionAggregateNode sessions ->
                deriveFromWindow(node, node, sessions.windowStart(), sessions.windowEnd());
            case GapFillNode fill -> {
                var start = new NamedExpression(
                        "$carried_start", fill.getAggregate().windowStart());
                var end =
                        new NamedExpression("$carried_end", fill.getAggregate().windowEnd());
                var extended = new GapFillNode(
                        fill.input(), fill.windowCount(), Probe.concatenate(fill.carried(), List.of(start, end)));
                yield deriveFromWindow(extended, fill.input(), start.toReference(), end.toReference());
            }
            case OverNode over -> deriveFromFrames(over);
            case ChangesNode changes
            when changes.findLatest().isEmpty() -> {
                List<NamedExpression> keys = changes.keys().stream()
                        .map(key -> new NamedExpression("$group" + key.name(), key.toReference()))
                        .toList();
                var all = new Span(
                        node,
                        0,
                        NamedExpression.toReferences(keys),
                        RowPosition.before(Literal.of(Long.MIN_VALUE, PhysicalOperator.TIME.type())),
                        RowPosition.before(changes.changeTime()));
                yield new Derivation(changes.appendResults(keys), List.of(all));
            }
            case ChangesNode _, LatestNode _ ->
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "EXPLAIN RESULT does not follow the rows of LATEST; select the last row of each key from a range of the stream, with DISTINCT ON");
            case WindowTopNNode _, StreamJoinNode _ -> deriveFromRows(node);
            case RowTopNNode topN -> {
                Derivation rows = deriveFromRows(node);
                Set<ColumnReference> columns = Expressions.collectColumns(
                        Probe.concatenate(topN.columns(), rows.spans.getFirst().listExpressions()));
                yield new Derivation(
                        new RowTopNNode(
                                rows.node.getInputs().getFirst(),
                                topN.window(),
                                topN.keys(),
                                topN.order(),
                                topN.limit(),
                                List.copyOf(columns),
                                topN.windowStart(),
                                topN.windowEnd(),
                                topN.rank(),
                                topN.function()),
                        rows.spans);
            }
            case ScanNode _, FilterNode _, ProjectNode _, LookupJoinNode _, TableJoinNode _, UnionNode _ ->
                new Derivation(node, List.of());
        };
    }

    private static Derivation deriveFromWindow(
            LogicalNode node, LogicalNode aggregate, Expression start, Expression end) {
        return new Derivation(
                node,
                List.of(new Span(
                        aggregate,
                        0,
                        KeyPushdown.listKeys(aggregate),
                        RowPosition.before(start),
                        RowPosition.before(end))));
    }

    /** Each result has the columns of at most one row of each input. */
    private static Derivation deriveFromRows(LogicalNode node) {
        List<LogicalNode> inputs = new ArrayList<>();
        List<Span> spans = new ArrayList<>();
        for (int index = 0; index < node.getInputs().size(); index++) {
            List<Expression> keys = node.getInputRequirements().get(index).groupKeys();
            NumberedRows rows = NumberedRows.of(node.getInputs().get(index), keys, "$input" + index);
            inputs.add(rows.node());
            spans.add(new Span(node, index, keys, rows.position(), rows.position()));
        }
        return new Derivation(node.withInputs(inputs), spans);
    }

    private static Derivation deriveFromFrames(OverNode over) {
        NumberedRows rows = NumberedRows.of(over.input(), over.keys(), "$input");
        RowPosition current = rows.position();
        List<OverCall> calls = new ArrayList<>(over.calls());
        List<Span> spans = new ArrayList<>();
        for (Frame frame : over.calls().stream().map(OverCall::frame).distinct().toList()) {
            UnaryOperator<Expression> addFirstValue = value -> {
                var call =
                        new AggregateCall("$first" + calls.size(), AggregateFunction.FIRST_VALUE, value, value.type());
                calls.add(new OverCall(call, frame, 0));
                return call.toReference();
            };
            var first = new RowPosition(addFirstValue.apply(current.time()), addFirstValue.apply(current.peerNumber()));
            RowPosition last = frame.includesLaterPeers()
                    ? new RowPosition(current.time(), Literal.of(Long.MAX_VALUE, SqlType.BIGINT))
                    : current;
            spans.add(new Span(over, 0, over.keys(), first, last));
        }
        return new Derivation(new OverNode(rows.node(), over.keys(), calls, over.sessionGapNanos()), spans);
    }
}
