package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.TopRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Removes the columns of joins, unions and ranked rows that one query does not read, so that they are not stored. */
final class ColumnPruner {
    private final Set<ColumnReference> readColumns =
            new HashSet<>(List.of(PhysicalOperator.SEQUENCE, PhysicalOperator.Combining.INPUT_INDEX));

    void markRead(Expression expression) {
        readColumns.addAll(Expressions.collectColumns(expression));
    }

    /** Requires that the arguments and result columns of all segments are marked. */
    List<Segment> pruneSegments(List<Segment> unpruned) {
        List<Segment> segments = unpruned.stream().map(this::pruneStoredRows).toList();
        if (segments.isEmpty() || !(segments.getFirst() instanceof Segment.Combination combination)) {
            return segments;
        }
        segments.forEach(segment -> markInput(segment.input()));
        if (combination.operator() instanceof PhysicalOperator.Join join) {
            join.keys().forEach(this::markRead);
        }
        List<List<NamedExpression>> inputColumns = combination.operator().inputColumns().stream()
                .map(columns -> columns.stream()
                        .filter(column -> readColumns.contains(column.toReference()))
                        .toList())
                .toList();
        inputColumns.forEach(columns -> columns.forEach(column -> markRead(column.expression())));
        List<Segment.Branch> branches = new ArrayList<>();
        for (Segment.Branch branch : combination.branches()) {
            markInput(branch.input());
            branches.add(new Segment.Branch(branch.table(), pruneSegments(branch.segments()), branch.input()));
        }
        Segment pruned = new Segment.Combination(
                branches,
                combination.stateId(),
                combination.operator().withInputColumns(inputColumns),
                combination.provided());
        return Stream.concat(Stream.of(pruned), segments.stream().skip(1)).toList();
    }

    private Segment pruneStoredRows(Segment segment) {
        if (segment instanceof Segment.WholeKey(var input, String stateId, LatestRows latest, var provided)) {
            return new Segment.WholeKey(
                    input,
                    stateId,
                    latest.withColumns(latest.columns().stream()
                            .filter(readColumns::contains)
                            .toList()),
                    provided);
        }
        return segment instanceof Segment.WholeKey(var input, String stateId, TopRows top, var provided)
                ? new Segment.WholeKey(
                        input,
                        stateId,
                        top.withColumns(top.columns().stream()
                                .filter(readColumns::contains)
                                .toList()),
                        provided)
                : segment;
    }

    private void markInput(Segment.Input input) {
        input.pipeline().listExpressions().forEach(this::markRead);
        if (input.order() != null) {
            input.order().tieBreakers().forEach(key -> markRead(key.expression()));
        }
    }
}
