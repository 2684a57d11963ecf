package io.bullpen.runtime.over.block;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.ColumnReader;
import java.util.List;
import java.util.function.Supplier;

/** Reads an expression as a {@link ValueArray}. Numbers are encoded once for all filters of an origin. */
public final class ValueReader {
    private final BlockInput input;
    private final ColumnReader column;
    private final ColumnBuffer strings;
    private final Supplier<Supplier<ValueArray>> originValues;

    /** Creates a reader that gives strings the codes of the dictionary of {@code strings}. */
    public ValueReader(Expression expression, BlockInput input, ColumnBuffer strings) {
        this.input = input;
        this.strings = strings;
        column = input.bind(expression);
        originValues =
                input.shareInOrigin(List.of(ValueArray.class, expression), scope -> bindValues(scope, expression));
    }

    /** Replaces the values of {@code target} by those of the block. */
    public void readValues(int rowCount, ValueArray target) {
        if (strings.read().getType().kind() == TypeKind.VARCHAR) {
            strings.copyRows(column.read(), rowCount, 0);
            target.encodeVector(strings.read(), rowCount);
        } else if (input.sharesOrigin(rowCount)) {
            target.gatherValues(
                    originValues.get().get(), input.getOrigin().readRows(), input.getFirstSourceRow(), rowCount);
        } else {
            target.encodeVector(column.read(), rowCount);
        }
    }

    private static Supplier<ValueArray> bindValues(BatchScope scope, Expression expression) {
        ColumnReader originColumn = scope.bind(expression);
        Supplier<ValueArray> buffer = scope.getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        return scope.cachePerBatch(() -> {
            buffer.get().encodeVector(originColumn.read(), scope.getRowCount());
            return buffer.get();
        });
    }
}
