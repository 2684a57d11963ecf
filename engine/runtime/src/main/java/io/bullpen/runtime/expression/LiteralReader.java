package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.runtime.ColumnReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constant column, filled as far as the largest batch that has read it. */
final class LiteralReader implements ColumnReader {
    private static final int[] FIRST_ROW_REPEATED = new int[Vector.BATCH_CAPACITY];

    private final ExpressionScope scope;
    private final Vector value;
    private final Vector column;
    private int filledCount;

    LiteralReader(ExpressionScope scope, Literal literal) {
        this.scope = scope;
        value = toVector(List.of(literal));
        column = new Vector(literal.type());
    }

    /** Returns one row for each of {@code literals}, which have the same type. */
    static Vector toVector(List<? extends Expression> literals) {
        List<@Nullable Object> values = new ArrayList<>();
        literals.forEach(literal -> values.add(((Literal) literal).toValue()));
        return Vector.of(literals.getFirst().type(), values);
    }

    @Override
    public Vector read() {
        if (filledCount < scope.getRowCount()) {
            filledCount = scope.getRowCount();
            column.gather(value, FIRST_ROW_REPEATED, filledCount);
        }
        return column;
    }
}
