package io.bullpen.reference.execution;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Computes the result key that each source row contributes to. It has no state, so any thread may call it. */
final class InputKeys {
    private final List<RowOperator> operators;
    private final List<Integer> sourceColumnIndexes = new ArrayList<>();

    /**
     * With {@code ignoresConditions}, rows that the plan would
     * drop get a key too, so that the outcome depends on as few columns as possible.
     */
    InputKeys(SourceBranch branch, boolean ignoresConditions, RowOperators factory) {
        LogicalNode input = ignoresConditions ? pruneNode(branch.input(), collectNames(branch.keys())) : branch.input();
        operators = branch.buildKeyPlan(input).listNodes().stream()
                .map(step -> factory.createOperator(step, Long.MIN_VALUE))
                .toList();
    }

    /** Returns the source columns that determine the key, if conditions are ignored. */
    List<Integer> getSourceColumnIndexes() {
        return sourceColumnIndexes;
    }

    /** Returns the rows that reach the keyed node, with their keys as their values. */
    List<EventRow> computeKeys(List<EventRow> sourceRows) {
        List<EventRow> rows = sourceRows;
        for (RowOperator operator : operators) {
            RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>());
            operator.processRows(rows, Long.MAX_VALUE, output);
            rows = output.rows();
        }
        return rows;
    }

    /** Returns the part of {@code node} that computes the columns in {@code names}. */
    private LogicalNode pruneNode(LogicalNode node, Set<String> names) {
        return switch (node) {
            case ScanNode scan -> {
                List<Column> columns = scan.table().columns();
                IntStream.range(0, columns.size())
                        .filter(index -> names.contains(columns.get(index).name()))
                        .forEach(sourceColumnIndexes::add);
                yield scan;
            }
            case FilterNode filter -> pruneNode(filter.input(), names);
            case ProjectNode project -> {
                List<NamedExpression> columns = project.columns().stream()
                        .filter(column -> names.contains(column.name()))
                        .toList();
                yield new ProjectNode(
                        pruneNode(project.input(), collectNames(RowOperators.listExpressions(columns))), columns);
            }
            case LookupJoinNode join
            when Collections.disjoint(names, join.columnNames()) -> pruneNode(join.input(), names);
            case LookupJoinNode join -> {
                Set<String> inputNames = collectNames(join.keys());
                names.stream()
                        .filter(name -> !join.columnNames().contains(name))
                        .forEach(inputNames::add);
                yield new LookupJoinNode(
                        pruneNode(join.input(), inputNames),
                        join.table(),
                        join.keys(),
                        join.columnNames(),
                        join.outer());
            }
            default -> throw new IllegalArgumentException("a source branch has a keyed node: " + node);
        };
    }

    private static Set<String> collectNames(List<Expression> expressions) {
        return Expressions.collectColumns(expressions).stream()
                .map(ColumnReference::name)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
