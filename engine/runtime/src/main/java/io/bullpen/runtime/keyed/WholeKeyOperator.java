package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link PhysicalOperator.WholeKey} on records by key ID. The header is the {@link RowFormat} of the columns in those records.
 */
public abstract class WholeKeyOperator implements KeyedOperator {
    /** A pass over the keys loads this many at a time. */
    static final int KEYS_PER_BATCH = 256;

    /** The end of a step yields after this many calls of {@link #tryEmitWindows}. */
    private static final int BATCHES_PER_YIELD = 32;

    final WindowOutput output;
    private final BoundColumns keyColumns;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> keyIdBuffer;
    private @Nullable OperatorState state;

    /** Every window that ends at or before this time has been emitted. */
    long emittedNanos = Long.MIN_VALUE;

    WholeKeyOperator(List<Expression> keys, InputBinder input, BatchConsumer downstream) {
        output = new WindowOutput(downstream);
        keyColumns = new BoundColumns(keys, input);
        borrower = input.getPool().createBorrower();
        keyIdBuffer = borrower.bindIndexArray();
    }

    /** What the graph provides to an operator beyond its input. */
    public interface Context {
        ReferenceRows getReferenceRows(ReferenceTable table);

        /** Returns the listener of the input rows that the operator removes, which must be none unless it {@code canFail}. */
        RowErrorListener bindErrorListener(boolean canFail);
    }

    /** Only {@link LatestRows} needs a {@code context}. */
    public static KeyedOperator create(
            PhysicalOperator.WholeKey plan, InputBinder input, BatchConsumer downstream, @Nullable Context context) {
        return switch (plan) {
            case TopRows top -> new TopRowsOperator(top, input, downstream);
            case SessionStarts starts -> new SessionStartsOperator(starts, input, downstream);
            case SessionGroups sessions -> new SessionGroupsOperator(sessions, input, downstream);
            case FilledWindows filled -> new FilledWindowsOperator(filled, input, downstream);
            case LatestRows latest ->
                new LatestRowsOperator(latest, input, downstream, Objects.requireNonNull(context));
            case RunningGroups groups ->
                groups.revised()
                        ? new RevisedGroupsOperator(groups, input, downstream)
                        : new GrowingGroupsOperator(groups, input, downstream);
            case ResultChanges changes -> new ResultChangesOperator(changes, input, downstream);
        };
    }

    abstract RowFormat getFormat();

    abstract void openStructures(OperatorState opened);

    /** Processes the current batch, whose rows have the given key IDs. It may overwrite them. */
    abstract void addRows(int[] keyIds, int rowCount);

    /**
     * Adds the results of some keys in the windows that end after {@link #emittedNanos} and within {@code step} to the output. Returns
     * false if the next call must continue with further keys.
     */
    abstract boolean tryEmitWindows(Step step);

    /** Copies the records of {@code sourceIds}, whose columns have {@code sourceFormat}, to the new keys {@code targetIds}. */
    abstract void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds);

    /** Only the operators that existed in the formats 1 to 3 implement it. */
    void importBlock(LegacyBlock block) {
        throw new IllegalStateException(getClass().getSimpleName() + " has no state in the formats 1 to 3");
    }

    /** Precedes the rows of {@code step}. */
    void prepareStep(Step step) {}

    /** Returns true if a later version of a key's row replaces the earlier ones in the formats 1 to 3. */
    boolean hasOneRowPerKey() {
        return true;
    }

    /** Emits the results that the output still holds. */
    void emitResults() {
        output.emitBatch();
    }

    final OperatorState getState() {
        return Objects.requireNonNull(state, "the state is not open");
    }

    /** Gives each result its key, as {@code columns}. */
    final void defineKeyColumns(List<ColumnReference> columns) {
        for (ColumnReference column : columns) {
            int keyIndex = columns.indexOf(column);
            output.defineKey(column, () -> getState().getKeys(), keyIndex);
        }
    }

    @Override
    public final boolean tryOpenState(OperatorState opened) {
        var header = new ByteReader(opened.getHeader());
        if (header.getRemaining() > 0
                && !RowFormat.readFrom(header).getFields().equals(getFormat().getFields())) {
            return false;
        }
        state = opened;
        openStructures(opened);
        return true;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public final void beginStep(Step step) {
        emittedNanos = step.start().timeNanos();
        prepareStep(step);
    }

    @Override
    public final void acceptBatch(int rowCount) {
        int[] keyIds = keyIdBuffer.get();
        getState().getKeys().internKeys(keyColumns.readVectors(), rowCount, keyIds);
        addRows(keyIds, rowCount);
        borrower.returnBuffers();
    }

    @Override
    public final void finishStep(Step step) {
        while (!tryFinishStep(step)) {
            // Only the graph has other work to do between the parts.
        }
    }

    @Override
    public final boolean tryFinishStep(Step step) {
        boolean finished = false;
        for (int i = 0; i < BATCHES_PER_YIELD && !finished; i++) {
            finished = tryEmitWindows(step);
            getState().releaseAddresses();
        }
        emitResults();
        if (finished) {
            emittedNanos = step.end().timeNanos();
        }
        return finished;
    }

    @Override
    public void writeHeader(ByteWriter target) {
        getFormat().writeTo(target);
    }

    @Override
    public final void copyKeys(OperatorState source, KeyMapping keys) {
        RowFormat sourceFormat = RowFormat.readFrom(new ByteReader(source.getHeader()));
        for (int start = 0; start < keys.size(); start += KEYS_PER_BATCH) {
            int end = Math.min(start + KEYS_PER_BATCH, keys.size());
            copyRecords(
                    source,
                    sourceFormat,
                    Arrays.copyOfRange(keys.sourceIds(), start, end),
                    Arrays.copyOfRange(keys.targetIds(), start, end));
            source.releaseAddresses();
            getState().releaseAddresses();
        }
    }

    @Override
    public final void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        var importedKeys = new IntOpenHashSet();
        for (ByteSlice part : snapshotAndDeltas.reversed()) {
            ByteReader source = new ByteReader(part);
            while (source.getRemaining() > 0) {
                importBlock(LegacyBlock.readFrom(
                        new ByteReader(source.readSlice()),
                        getState().getKeys(),
                        filter,
                        keyId -> !hasOneRowPerKey() || importedKeys.add(keyId)));
                getState().releaseAddresses();
            }
        }
    }

    @Override
    public long getRetainedBytes() {
        return output.getRetainedBytes();
    }
}
