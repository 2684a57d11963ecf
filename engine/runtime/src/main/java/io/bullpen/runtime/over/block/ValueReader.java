package io.bullpen.runtime.over.block;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Origin;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads an expression as a {@link ValueArray}. Numbers are encoded and measured once for all filters of an origin. */
public final class ValueReader {
    private final BlockInput input;
    private final ColumnReader column;
    private final ColumnBuffer strings;
    private final Supplier<Supplier<OriginValues>> originValues;

    private record OriginValues(ValueArray values, ValueBounds bounds) {}

    /** Creates a reader that gives strings the codes of the dictionary of {@code strings}. */
    public ValueReader(Expression expression, BlockInput input, ColumnBuffer strings) {
        this.input = input;
        this.strings = strings;
        column = input.bind(expression);
        originValues =
                input.shareInOrigin(List.of(OriginValues.class, expression), scope -> bindValues(scope, expression));
    }

    /** Replaces the values of {@code target} by those of the block. Returns the bounds of a superset, if they are known. */
    public @Nullable ValueBounds readValues(int rowCount, ValueArray target) {
        if (strings.read().getType().kind() == TypeKind.VARCHAR) {
            strings.copyRows(column.read(), rowCount, 0);
            target.encodeVector(strings.read(), rowCount);
            return null;
        }
        if (!input.sharesOrigin(rowCount)) {
            target.encodeVector(column.read(), rowCount);
            return null;
        }
        Origin origin = input.getOrigin();
        OriginValues shared = originValues.get().get();
        if (origin.readRowCount() == origin.getScope().getRowCount()) {
            target.reset(rowCount, shared.values.isWide());
            target.copyValues(shared.values, input.getFirstSourceRow(), 0, rowCount);
        } else {
            target.gatherValues(shared.values, origin.readRows(), input.getFirstSourceRow(), rowCount);
        }
        return shared.bounds;
    }

    private static Supplier<OriginValues> bindValues(BatchScope scope, Expression expression) {
        ColumnReader originColumn = scope.bind(expression);
        Supplier<ValueArray> buffer = scope.getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        return scope.cachePerBatch(() -> {
            ValueArray values = buffer.get();
            values.encodeVector(originColumn.read(), scope.getRowCount());
            return new OriginValues(values, ValueBounds.measureValues(values, scope.getRowCount(), expression.type()));
        });
    }
}
