package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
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
import io.bullpen.plan.logical.UnaryNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the operators of logical nodes. Those that it defines itself have no state. */
final class RowOperators {
    private final Map<String, ReferenceEntry> references;
    private final Parallelism parallelism;
    private final Map<String, ReferenceHistory> histories = new HashMap<>();

    RowOperators(Map<String, ReferenceEntry> references, Parallelism parallelism) {
        this.references = references;
        this.parallelism = parallelism;
    }

    /** Creates the operators of {@code node} and of all nodes below it. */
    RowSource createSource(LogicalNode node, long startNanos) {
        List<RowSource> inputs = node.getInputs().stream()
                .map(input -> createSource(input, startNanos))
                .toList();
        return switch (node) {
            case UnionNode union -> createUnion(inputs, union.listResultInputs().size());
            case StreamJoinNode join -> new RowJoin(join, inputs.getFirst(), inputs.getLast());
            case ScanNode scan ->
                appendOperator(
                        (rowsByStream, _) -> new RowOutput(
                                rowsByStream.getOrDefault(scan.table().name(), List.of()), List.of()),
                        createOperator(node, startNanos));
            case UnaryNode _ -> appendOperator(inputs.getFirst(), createOperator(node, startNanos));
        };
    }

    /** Is {@link #createOperator(LogicalNode, long)}, except that it may omit results that {@code parent} would drop without an error. */
    RowOperator createOperator(LogicalNode node, LogicalNode parent, long startNanos) {
        return node instanceof TableJoinNode join
                ? new TableJoin(join, parent, getHistory(join.table()))
                : createOperator(node, startNanos);
    }

    Parallelism getParallelism() {
        return parallelism;
    }

    RowOperator createOperator(LogicalNode node, long startNanos) {
        return switch (node) {
            case ScanNode scan -> createScan(scan.table().name(), startNanos);
            case UnionNode _, StreamJoinNode _ ->
                throw new IllegalArgumentException("node has several inputs: " + node);
            case FilterNode filter -> createFilter(filter);
            case ProjectNode project -> createProject(project);
            case LookupJoinNode join -> createJoin(join);
            case TableJoinNode join -> new TableJoin(join, null, getHistory(join.table()));
            case OverNode over -> new FrameAggregation(over, createInterpreter(over.input()), parallelism);
            case WindowAggregateNode aggregate ->
                new GroupAggregation(
                        aggregate,
                        createInterpreter(aggregate.input()),
                        MissingRows.findMinWindowStart(aggregate.input(), aggregate.awaitsInput(), startNanos),
                        parallelism);
            case SessionAggregateNode sessions ->
                new SessionAggregation(sessions, createInterpreter(sessions.input()), parallelism);
            case GapFillNode fill -> new GapFilling(fill, createInterpreter(fill.input()));
            case RowTopNNode topN ->
                new RowRanking(
                        topN,
                        createInterpreter(topN.input()),
                        MissingRows.findMinWindowStart(topN.input(), topN.awaitsInput(), startNanos));
            case WindowTopNNode topN -> new GroupRanking(topN, createInterpreter(topN.input()));
            case ChangesNode _, LatestNode _ ->
                throw new IllegalArgumentException("node belongs to the root of a query: " + node);
        };
    }

    /** Creates the last operator of a query, which removes the rows that have an error in a column or are too large. */
    static RowOperator createResultCheck() {
        return (rows, _, output) -> rows.forEach(row -> {
            EvaluationError error = findResultError(row.key(), Arrays.asList(row.values()));
            if (error != null) {
                output.removeRow(row, error);
            } else {
                output.addRow(row);
            }
        });
    }

    static @Nullable EvaluationError findResultError(List<@Nullable Object> key, List<@Nullable Object> values) {
        EvaluationError error = null;
        for (Object value : values) {
            error = BoxedValues.mergeError(error, value);
        }
        boolean isTooLarge = countStringBytes(key) + countStringBytes(values) > StandingQuery.MAX_RESULT_STRING_BYTES;
        return error == null && isTooLarge ? EvaluationError.RESULT_TOO_LARGE : error;
    }

    private static long countStringBytes(List<@Nullable Object> values) {
        long byteCount = 0;
        for (Object value : values) {
            if (value instanceof String text) {
                byteCount += text.getBytes(StandardCharsets.UTF_8).length;
            }
        }
        return byteCount;
    }

    static Interpreter createInterpreter(LogicalNode input) {
        return new Interpreter(streamColumnNames(input).toList());
    }

    static List<Expression> listExpressions(List<NamedExpression> columns) {
        return columns.stream().map(NamedExpression::expression).toList();
    }

    private static RowSource appendOperator(RowSource source, RowOperator operator) {
        return (rowsByStream, watermarkNanos) -> {
            RowOutput input = source.produceRows(rowsByStream, watermarkNanos);
            RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>(input.removedRows()));
            operator.processRows(input.rows(), watermarkNanos, output);
            return output;
        };
    }

    /** Only the first {@code reportingCount} inputs have error records. */
    private static RowSource createUnion(List<RowSource> inputs, int reportingCount) {
        return (rowsByStream, watermarkNanos) -> {
            RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < inputs.size(); index++) {
                RowOutput input = inputs.get(index).produceRows(rowsByStream, watermarkNanos);
                input.rows().forEach(row -> output.addRow(row.withoutSource().withKey(List.of())));
                output.removedRows().addAll(index < reportingCount ? input.removedRows() : List.of());
            }
            output.sortByTime();
            return output;
        };
    }

    private static RowOperator createScan(String table, long startNanos) {
        return (rows, watermarkNanos, output) -> rows.forEach(row -> {
            if (row.timeNanos() >= startNanos && row.timeNanos() < watermarkNanos) {
                output.addRow(row.withTable(table));
            }
        });
    }

    private static RowOperator createFilter(FilterNode filter) {
        Evaluator predicate = createInterpreter(filter.input()).bindExpression(filter.predicate());
        return (rows, _, output) -> rows.forEach(row -> {
            Object condition = predicate.evaluateRow(row.values());
            if (condition instanceof EvaluationError error) {
                output.removeRow(row, error);
            } else if (BoxedValues.isTrue(condition)) {
                output.addRow(row);
            }
        });
    }

    private static RowOperator createProject(ProjectNode project) {
        List<Evaluator> columns =
                createInterpreter(project.input()).bindExpressions(listExpressions(project.columns()));
        return (rows, _, output) ->
                rows.forEach(row -> output.addRow(row.withValues(Evaluator.evaluateAll(columns, row.values()))));
    }

    ReferenceHistory getHistory(ReferenceTable table) {
        return histories.computeIfAbsent(
                table.name(), name -> new ReferenceHistory(Objects.requireNonNull(references.get(name), name)));
    }

    private RowOperator createJoin(LookupJoinNode join) {
        List<Evaluator> keys = createInterpreter(join.input()).bindExpressions(join.keys());
        ReferenceHistory history = getHistory(join.table());
        @Nullable Object[] nulls = new Object[join.columnNames().size()];
        return (rows, _, output) -> rows.forEach(row -> {
            @Nullable Object[] key = Evaluator.evaluateAll(keys, row.values());
            EvaluationError error = BoxedValues.findError(key);
            Object[] match = history.findRow(Arrays.asList(key), row.timeNanos());
            if (error != null) {
                output.removeRow(row, error);
            } else if (match != null) {
                output.addRow(row.appendValues(match));
            } else if (join.outer()) {
                output.addRow(row.appendValues(nulls));
            }
        });
    }

    private static Stream<String> streamGroupNames(
            List<NamedExpression> keys, ColumnReference start, ColumnReference end, List<AggregateCall> calls) {
        return Stream.of(
                        keys.stream().map(NamedExpression::name),
                        Stream.of(start.name(), end.name()),
                        calls.stream().map(AggregateCall::name))
                .flatMap(names -> names);
    }

    static Stream<String> streamColumnNames(LogicalNode node) {
        return switch (node) {
            case UnionNode union -> streamColumnNames(union.inputs().getFirst());
            case StreamJoinNode join -> Stream.concat(streamColumnNames(join.left()), streamColumnNames(join.right()));
            case ScanNode scan -> scan.table().columns().stream().map(Column::name);
            case FilterNode filter -> streamColumnNames(filter.input());
            case LatestNode latest -> streamColumnNames(latest.input());
            case ChangesNode changes ->
                Stream.concat(
                        changes.results().stream().map(NamedExpression::name),
                        Stream.of(changes.changeTime().name(), changes.deleted().name()));
            case ProjectNode project -> project.columns().stream().map(NamedExpression::name);
            case LookupJoinNode join -> Stream.concat(streamColumnNames(join.input()), join.columnNames().stream());
            case TableJoinNode join ->
                Stream.concat(streamColumnNames(join.input()), join.listAppendedNames().stream());
            case OverNode over ->
                Stream.concat(
                        streamColumnNames(over.input()),
                        over.calls().stream().map(call -> call.aggregate().name()));
            case WindowAggregateNode aggregate ->
                streamGroupNames(aggregate.keys(), aggregate.windowStart(), aggregate.windowEnd(), aggregate.calls());
            case SessionAggregateNode sessions ->
                streamGroupNames(sessions.keys(), sessions.windowStart(), sessions.windowEnd(), sessions.calls());
            case GapFillNode fill ->
                Stream.concat(
                        streamColumnNames(fill.input()), fill.carried().stream().map(NamedExpression::name));
            case RowTopNNode topN ->
                Stream.concat(
                        streamColumnNames(topN.input()),
                        Stream.of(topN.windowStart(), topN.windowEnd(), topN.rank())
                                .map(ColumnReference::name));
            case WindowTopNNode topN ->
                Stream.concat(
                        streamColumnNames(topN.input()), Stream.of(topN.rank().name()));
        };
    }
}
