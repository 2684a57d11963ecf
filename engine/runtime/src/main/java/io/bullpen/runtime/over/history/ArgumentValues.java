package io.bullpen.runtime.over.history;

import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.block.ColumnBuffer;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.block.ValueReader;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.state.ValueDomain;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One argument's values: those of the current block, and the retained ones. All share one dictionary. */
public final class ArgumentValues {
    private final SqlType type;
    private final OperatorKeys keys;
    private final RowHistory history;
    private final @Nullable ValueReader reader;
    private final Supplier<ValueArray> block;
    private final Supplier<RingList> blockRings;
    private final ColumnBuffer strings;

    /** Creates the values of {@code argument}, which is null for {@code COUNT(*)}. */
    public ArgumentValues(@Nullable Expression argument, BlockInput input, OperatorKeys keys, Retention retention) {
        this.keys = keys;
        history = new RowHistory(keys, retention, argument != null);
        type = argument == null ? SqlType.BIGINT : argument.type();

        block = keys.getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        blockRings = keys.getBorrower().bindBuffer(RingList.class, RingList::new);
        strings = new ColumnBuffer(type);
        reader = argument == null ? null : new ValueReader(argument, input, strings);
    }

    public SqlType getType() {
        return type;
    }

    public OperatorKeys getKeys() {
        return keys;
    }

    public RowHistory getHistory() {
        return history;
    }

    /** Returns false if rows are only counted. */
    public boolean hasValues() {
        return reader != null;
    }

    public ValueArray getBlock() {
        return block.get();
    }

    /** Returns the ring of each run of the block. */
    public RingList getBlockRings() {
        return blockRings.get();
    }

    public void beginBlock() {
        history.loadRings(keys.getRuns(), getBlockRings());
        int rowCount = keys.getRuns().getRowCount();
        if (reader == null) {
            getBlock().reset(rowCount, false);
            Arrays.fill(getBlock().getWords(), 0, rowCount, 0);
            return;
        }
        ValueBounds bounds = reader.readValues(rowCount, getBlock());
        // Rows that the filters have removed must not widen the history.
        if (bounds == null || !history.covers(bounds)) {
            bounds = ValueBounds.measureValues(getBlock(), rowCount, type);
        }
        history.admitValues(getBlock(), rowCount, bounds);
    }

    /** Appends the block to the history, as by {@link RowHistory#appendRuns}. */
    public void finishBlock(int @Nullable [] rangeSizes) {
        history.appendRuns(keys.getRuns(), getBlockRings(), getBlock(), rangeSizes);
    }

    /** Returns a supplier of a vector with the values' dictionary, which is valid until the end of the block. */
    public Supplier<Vector> bindVector(SqlType vectorType) {
        Supplier<Vector> buffer = keys.getBorrower().bindVector(vectorType);
        return () -> {
            buffer.get().setDictionary(getDictionary());
            return buffer.get();
        };
    }

    public ArgumentDomain createDomain() {
        return new ValueDomain(type, getDictionary());
    }

    public long getDictionaryBytes() {
        return strings.getDictionaryBytes();
    }

    public long getOwnedBytes() {
        return history.getOwnedBytes() + strings.getRetainedBytes();
    }

    private StringDictionary getDictionary() {
        return strings.read().getDictionary();
    }
}
