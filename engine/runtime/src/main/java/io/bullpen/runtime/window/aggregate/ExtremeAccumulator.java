package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;

/** MIN or MAX. A value of a single word starts as the identity, so its update has no branch. */
final class ExtremeAccumulator extends SelectingAccumulator {
    private final boolean minimum;

    ExtremeAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, getIdentity(function, argument.type()));
        minimum = function == AggregateFunction.MIN;
    }

    @Override
    WordUpdate createWordUpdate() {
        String methodName =
                (minimum ? "keepMinimum" : "keepMaximum") + (argument.type().kind() == TypeKind.DOUBLE ? "Double" : "");
        return new WordUpdate(
                value.getOffset(), presence, WordFunction.of(getClass(), methodName, Operand.STATE_0, Operand.INPUT_0));
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        if (argument.type().kind() == TypeKind.VARCHAR) {
            return runs.listRows();
        }
        long[] words = inputs[0].readOrderedWords();
        if (!value.isSingleWord()) {
            return runs.listExtremeRows(words, minimum);
        }
        for (int run = 0; run < runs.size(); run++) {
            if (runs.hasRows(run)) {
                int group = runs.getGroup(run);
                long stored = convertOrder(store.getWord(group, value.getOffset()));
                long extreme = runs.findExtreme(run, words, minimum);
                store.setWord(
                        group,
                        value.getOffset(),
                        convertOrder(minimum ? Math.min(stored, extreme) : Math.max(stored, extreme)));
                store.setPresent(presence, group);
            }
        }
        return GroupedRows.NONE;
    }

    /** Converts a stored word to an ordered one, or back. */
    private long convertOrder(long word) {
        return argument.type().kind() == TypeKind.DOUBLE ? VectorRows.toOrderedWord(word) : word;
    }

    long keepMinimum(long extreme, long word) {
        return Math.min(extreme, word);
    }

    long keepMaximum(long extreme, long word) {
        return Math.max(extreme, word);
    }

    long keepMinimumDouble(long extreme, long word) {
        long mask = getOrderMask(word);
        return Math.min(extreme ^ mask, word ^ mask) ^ mask;
    }

    long keepMaximumDouble(long extreme, long word) {
        long mask = getOrderMask(word);
        return Math.max(extreme ^ mask, word ^ mask) ^ mask;
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        return !store.isPresent(presence, group) || (minimum ? -1L : 1L) * value.compareRow(inputs[0], row, group) > 0;
    }

    /** After an XOR of both with this mask, the bits of any double compare with {@code word} as their values do. */
    private static long getOrderMask(long word) {
        return (word >> 63) >>> 1;
    }

    private static long getIdentity(AggregateFunction function, SqlType type) {
        boolean minimum = function == AggregateFunction.MIN;
        if (type.kind() == TypeKind.DOUBLE) {
            return Double.doubleToRawLongBits(minimum ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
        }
        return minimum ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
}
