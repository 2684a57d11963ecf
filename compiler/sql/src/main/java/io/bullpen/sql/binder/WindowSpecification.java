package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.sql.FrameCall;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;

/**
 * An OVER clause in which references to named windows are resolved.
 *
 * @param frameClause the window that holds the frame bounds, if any were written
 */
record WindowSpecification(SqlNodeList partitionBy, SqlNodeList orderBy, SqlWindow frameClause) {
    static final int MAX_FRAME_ROWS = 1_000_000;

    /** Resolves the name or specification {@code window} against the {@code definitions} of a WINDOW clause. */
    static WindowSpecification resolveWindow(SqlNode window, List<SqlNode> definitions) {
        if (window instanceof SqlIdentifier name) {
            return resolveName(name.getSimple(), definitions);
        }
        SqlWindow own = (SqlWindow) window;
        SqlIdentifier baseName = own.getRefName();
        if (baseName == null) {
            return new WindowSpecification(own.getPartitionList(), own.getOrderList(), own);
        }
        WindowSpecification base = resolveName(baseName.getSimple(), definitions);
        boolean hasOrder = !own.getOrderList().isEmpty();
        boolean hasFrame = own.getLowerBound() != null;
        if (!own.getPartitionList().isEmpty()
                || (hasOrder && !base.orderBy.isEmpty())
                || (hasFrame && base.frameClause.getLowerBound() != null)) {
            throw new QueryException(
                    SqlState.SYNTAX_ERROR,
                    "a clause of window \"%s\" cannot be overridden; define another window".formatted(baseName));
        }
        return new WindowSpecification(
                base.partitionBy, hasOrder ? own.getOrderList() : base.orderBy, hasFrame ? own : base.frameClause);
    }

    /** A definition sees only earlier ones, which rules out cycles. */
    private static WindowSpecification resolveName(String name, List<SqlNode> definitions) {
        List<String> names = definitions.stream()
                .map(window -> String.valueOf(((SqlWindow) window).getDeclName()))
                .toList();
        int index = names.indexOf(name);
        if (index < 0 || index != names.lastIndexOf(name)) {
            throw new QueryException(
                    SqlState.UNDEFINED_OBJECT,
                    "window \"%1$s\" needs exactly one definition; write WINDOW %1$s AS (...)".formatted(name));
        }
        return resolveWindow(definitions.get(index), definitions.subList(0, index));
    }

    /** Returns true if there is no frame clause, or both of its bounds are UNBOUNDED. */
    boolean coversPartition() {
        SqlNode lower = frameClause.getLowerBound();
        SqlNode upper = frameClause.getUpperBound();
        return lower == null
                || (SqlWindow.isUnboundedPreceding(lower) && upper != null && SqlWindow.isUnboundedFollowing(upper));
    }

    /** Returns true for a ROWS frame that ends at {@code n PRECEDING}. */
    boolean endsBeforeCurrentRow() {
        SqlNode upper = frameClause.getUpperBound();
        return frameClause.isRows() && upper != null && upper.getKind() == SqlKind.PRECEDING;
    }

    /** Returns true for a RANGE frame that ends an interval before or after the current row. */
    boolean isShiftedRange() {
        return !frameClause.isRows() && frameClause.getUpperBound() instanceof SqlCall;
    }

    Frame bindFrame(BindingContext context) {
        SqlNode lower = frameClause.getLowerBound();
        SqlNode upper = frameClause.getUpperBound();
        Frame.Unit unit = frameClause.isRows() ? Frame.Unit.ROWS : Frame.Unit.RANGE;
        if (upper != null && !SqlWindow.isCurrentRow(upper)) {
            throw createBoundError(context, upper);
        }
        if (lower == null || SqlWindow.isUnboundedPreceding(lower)) {
            return new Frame(unit, Frame.UNBOUNDED);
        }
        if (SqlWindow.isCurrentRow(lower)) {
            return new Frame(unit, 0);
        }
        if (lower.getKind() != SqlKind.PRECEDING) {
            throw createBoundError(context, lower);
        }
        long preceding = new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(
                        ((SqlCall) lower).operand(0),
                        distance -> unit == Frame.Unit.ROWS
                                ? Literals.requireInteger(distance, "the count of preceding rows", 0, MAX_FRAME_ROWS)
                                : WindowTableBinder.requireLength(distance, "the length of a RANGE frame", 0));
        return new Frame(unit, preceding);
    }

    /** Binds a frame that can also end before or after the current row. */
    FrameCall.Bounds bindBounds(BindingContext context, List<SortKey> order) {
        SqlNode lower = frameClause.getLowerBound();
        SqlNode upper = frameClause.getUpperBound();
        var bounds = new FrameCall.Bounds(
                frameClause.isRows() ? Frame.Unit.ROWS : Frame.Unit.RANGE,
                lower == null ? FrameCall.Bounds.UNBOUNDED_PRECEDING : bindDistance(context, lower, order),
                upper == null ? 0 : bindDistance(context, upper, order));
        if (bounds.start() > bounds.end()
                || bounds.start() == FrameCall.Bounds.UNBOUNDED_FOLLOWING
                || bounds.end() == FrameCall.Bounds.UNBOUNDED_PRECEDING) {
            throw context.createError(
                    Objects.requireNonNullElse(lower, frameClause),
                    SqlState.SYNTAX_ERROR,
                    "the frame starts after its end; exchange its bounds");
        }
        return bounds;
    }

    private long bindDistance(BindingContext context, SqlNode bound, List<SortKey> order) {
        if (SqlWindow.isCurrentRow(bound)) {
            return 0;
        }
        if (!(bound instanceof SqlCall call)) {
            return SqlWindow.isUnboundedPreceding(bound)
                    ? FrameCall.Bounds.UNBOUNDED_PRECEDING
                    : FrameCall.Bounds.UNBOUNDED_FOLLOWING;
        }
        SqlType keyType = order.size() == 1 ? order.getFirst().expression().type() : SqlType.VARCHAR;
        boolean isCount = frameClause.isRows() || keyType.isInteger();
        if (!isCount && keyType.kind() != TypeKind.TIMESTAMP) {
            throw context.createUnsupportedError(
                    bound, "a RANGE with a distance must ORDER BY one timestamp or integer; use ROWS");
        }
        long distance = new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(
                        call.operand(0),
                        value -> isCount
                                ? Literals.requireInteger(
                                        value, "the distance of a frame's bound", 0, Frame.UNBOUNDED - 1)
                                : WindowTableBinder.requireLength(value, "the length of a RANGE frame", 0));
        return call.getKind() == SqlKind.PRECEDING ? -distance : distance;
    }

    private static QueryException createBoundError(BindingContext context, SqlNode bound) {
        return context.createUnsupportedError(
                bound,
                "a frame must end at the current row, or for an aggregate also n rows or an interval before it, or an interval after it;"
                        + " use RANGE BETWEEN CURRENT ROW AND INTERVAL '5' SECOND FOLLOWING, or ROWS n PRECEDING");
    }
}
