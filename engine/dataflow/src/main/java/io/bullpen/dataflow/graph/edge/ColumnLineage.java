package io.bullpen.dataflow.graph.edge;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the columns on the path from the scan to a node.
 *
 * @param computedColumns the results of frames, windows, joins and unions. Only they may hold an error, or be absent from the next plan.
 * @param partitionColumns the table's {@code 'partitioned-by'} column, under each name that it has as a group key
 * @param timeAlias the column that equals TIME; null after a window, whose rows have times of their own
 * @param table the stream whose records the rows' sequences identify, unless they are negative
 * @param revised true if the rows have the weights of {@link LatestRows}
 */
public record ColumnLineage(
        Set<ColumnReference> computedColumns,
        Set<Expression> partitionColumns,
        @Nullable ColumnReference timeAlias,
        StreamTable table,
        boolean revised) {
    public static ColumnLineage ofScan(StreamTable table) {
        SourcePartitioning partitioning = table.partitioning();
        Set<Expression> partitionColumns =
                partitioning == null ? Set.of() : Set.of(toReference(table, partitioning.columnIndex()));
        return new ColumnLineage(Set.of(), partitionColumns, toReference(table, table.timeColumnIndex()), table, false);
    }

    public boolean canFail(Expression expression) {
        return Expressions.canFail(expression, computedColumns);
    }

    public ColumnLineage deriveAfter(PhysicalOperator operator) {
        Set<ColumnReference> computed = new HashSet<>();
        Set<Expression> renamed = new HashSet<>();
        switch (operator) {
            case PhysicalOperator.Over over ->
                over.calls()
                        .forEach(started ->
                                computed.add(started.call().aggregate().toReference()));
            case PhysicalOperator.WindowMerge merge -> {
                Collections.addAll(computed, merge.windowStart(), merge.windowEnd());
                merge.calls().forEach(call -> computed.add(call.toReference()));
                if (merge.pane() != null) {
                    renamed.addAll(deriveAfter(merge.pane()).partitionColumns);
                }
            }
            case PhysicalOperator.PaneAggregate pane ->
                pane.keys().stream()
                        .filter(key -> partitionColumns.contains(key.expression()))
                        .forEach(key -> renamed.add(key.toReference()));
            case SessionGroups sessions -> computed.addAll(sessions.listStateParts());
            case FilledWindows filled -> computed.addAll(filled.listStateParts());
            case TopRows top -> {
                return new ColumnLineage(Set.copyOf(top.columns()), partitionColumns, null, table, false);
            }
            case LatestRows _ -> {
                return new ColumnLineage(computedColumns, partitionColumns, null, table, true);
            }
            case RunningGroups groups -> computed.addAll(groups.listStateParts());
            case ResultChanges changes -> computed.addAll(changes.listStateParts());
            case PhysicalOperator.Combining combining -> {
                combining
                        .inputColumns()
                        .forEach(columns -> columns.forEach(column -> computed.add(column.toReference())));
                if (combining instanceof PhysicalOperator.TableJoin join) {
                    computed.add(join.matched());
                    computed.addAll(join.columns());
                }
                return new ColumnLineage(computed, Set.of(), null, table, revised);
            }
            case PhysicalOperator.Scan _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.RowNumber _,
                    SessionStarts _,
                    PhysicalOperator.Output _ -> {
                return this;
            }
        }
        computed.addAll(computedColumns);
        renamed.addAll(partitionColumns);
        return new ColumnLineage(
                computed, renamed, operator instanceof PhysicalOperator.Over ? timeAlias : null, table, false);
    }

    private static ColumnReference toReference(StreamTable table, int columnIndex) {
        Column column = table.columns().get(columnIndex);
        return new ColumnReference(column.name(), column.type());
    }
}
