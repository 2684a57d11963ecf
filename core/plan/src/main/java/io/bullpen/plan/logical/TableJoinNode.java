package io.bullpen.plan.logical;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ReferenceTable;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pairs a row with each reference row whose {@code keyColumns} equal {@code keys}, in the order of the primary key. A pair matches
 * if {@code condition} is TRUE. The results keep their result key, and lose their source position.
 *
 * @param keys have the types of their columns
 * @param columnNames name the columns of the table, in {@code condition} and in the output
 * @param matchedName names a last BOOLEAN column, which is FALSE for a row without a match
 */
@Stored("TableJoin")
public record TableJoinNode(
        @Stored("input") LogicalNode input,
        @Stored("table") ReferenceTable table,
        @Stored("keyColumns") List<Integer> keyColumns,
        @Stored("keys") List<Expression> keys,
        @Stored("columnNames") List<String> columnNames,
        @Stored("condition") Expression condition,
        @Stored("kind") Kind kind,
        @Stored("matchedName") String matchedName)
        implements LogicalNode, UnaryNode {
    public enum Kind {
        /** Produces the matches. An error in the condition removes its pair. */
        @Stored("INNER")
        INNER,
        /** Also produces each row that has neither a match nor such an error, with NULLs. */
        @Stored("LEFT")
        LEFT,
        /** Produces each row once, with NULLs. Without a match, an error in the condition becomes the value of the last column. */
        @Stored("EXISTS")
        EXISTS
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new TableJoinNode(inputs.getFirst(), table, keyColumns, keys, columnNames, condition, kind, matchedName);
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.MERGED_INPUTS;
    }

    public TableJoinNode withTable(ReferenceTable newTable) {
        return new TableJoinNode(input, newTable, keyColumns, keys, columnNames, condition, kind, matchedName);
    }

    public ColumnReference getMatchedColumn() {
        return new ColumnReference(matchedName, SqlType.BOOLEAN);
    }

    public List<String> listAppendedNames() {
        return Stream.concat(columnNames.stream(), Stream.of(matchedName)).toList();
    }
}
