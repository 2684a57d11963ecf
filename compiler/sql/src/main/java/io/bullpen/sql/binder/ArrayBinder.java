package io.bullpen.sql.binder;

import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds the uses of ARRAY columns. A record has one row for each element of its longest array, so both the stream of
 * records and the result of UNNEST are filters on the number of the row:
 *
 * <pre>
 * {"symbol": "A", "prices": [7, 8]}     symbol  prices.cardinality  prices[]  $row
 *                                       A       2                   7         1      in both
 *                                       A       2                   8         2      only in UNNEST
 * {"symbol": "B", "prices": []}         B       0                   NULL      1      only in the stream of records
 * </pre>
 */
final class ArrayBinder {
    private static final ColumnReference ROW_NUMBER =
            new ColumnReference(ColumnSource.RowNumber.COLUMN.name(), ColumnSource.RowNumber.COLUMN.type());
    private static final Expression IS_FIRST_ROW =
            Conditions.buildComparison(ScalarFunction.EQUAL, ROW_NUMBER, Literals.ofInt(1));

    private ArrayBinder() {}

    /** Returns the node that produces one row for each record of {@code table}. */
    static LogicalNode buildRecordScan(StreamTable table) {
        LogicalNode scan = new ScanNode(table);
        return table.hasArrays() ? new FilterNode(scan, IS_FIRST_ROW) : scan;
    }

    /** Returns the column that holds the length of the array {@code name}. */
    static ColumnReference resolveLength(BindingContext context, NameScope scope, SqlNode name) {
        List<NameScope.Field> matches = name instanceof SqlIdentifier array
                ? scope.findFields(
                        array.plus(ColumnSource.ArrayLength.NAME_SUFFIX.substring(1), array.getParserPosition()))
                : List.of();
        if (matches.size() != 1 || !(matches.getFirst().expression() instanceof ColumnReference length)) {
            throw context.createError(
                    name, SqlState.DATATYPE_MISMATCH, "expected the name of an ARRAY column; see DESCRIBE");
        }
        return length;
    }

    /** Binds {@code input JOIN UNNEST(array)}. {@code aliasing} applies the alias of the right side. */
    static Relation bindUnnest(
            BindingContext context, SqlJoin join, SqlCall unnest, Relation input, UnaryOperator<NameScope> aliasing) {
        if (!(input.node() instanceof FilterNode filter
                        && filter.predicate().equals(IS_FIRST_ROW)
                        && filter.input() instanceof ScanNode scan)
                || unnest.operandCount() != 1) {
            throw context.createUnsupportedError(
                    unnest, "UNNEST takes one ARRAY column of the stream that directly precedes it in FROM");
        }
        boolean outer = join.getJoinType() == JoinType.LEFT;
        boolean unconditional = join.getCondition() == null
                ? !join.isNatural()
                : join.getCondition() instanceof SqlLiteral literal && Objects.equals(literal.getValue(), true);
        if (!unconditional
                || !(outer
                        || Set.of(JoinType.CROSS, JoinType.COMMA, JoinType.INNER)
                                .contains(join.getJoinType()))) {
            throw context.createUnsupportedError(
                    unnest, "write CROSS JOIN UNNEST, or LEFT JOIN UNNEST with ON TRUE, and put conditions in WHERE");
        }
        ColumnReference length = resolveLength(context, input.scope(), unnest.operand(0));
        NameScope elements = declareElements(context, scan.table(), length.name());
        if (elements.fields().isEmpty()) {
            throw context.createError(unnest, SqlState.DATATYPE_MISMATCH, "UNNEST takes an ARRAY column; see DESCRIBE");
        }
        Expression hasElement = Conditions.buildComparison(ScalarFunction.LESS_OR_EQUAL, ROW_NUMBER, length);
        Expression predicate =
                outer ? Conditions.buildConnective(ScalarFunction.OR, List.of(IS_FIRST_ROW, hasElement)) : hasElement;
        return input.withNode(new FilterNode(scan, predicate))
                .withScope(input.scope().appendFields(aliasing.apply(elements).fields()));
    }

    /** The fields of a ROW element have their own names, and a scalar element has that of its array. */
    private static NameScope declareElements(BindingContext context, StreamTable table, String lengthName) {
        String array = lengthName.substring(0, Math.max(0, lengthName.lastIndexOf('.')));
        String prefix = array + ColumnSource.ArrayLength.ELEMENT_SUFFIX;
        return new NameScope(table.columns().stream()
                .filter(column -> column.name().startsWith(prefix))
                .map(column -> new NameScope.Field(
                        "",
                        column.name().equals(prefix) ? array : column.name().substring(prefix.length() + 1),
                        context.declareColumn(column)))
                .toList());
    }
}
