package io.bullpen.runtime.over.key;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.state.StateLog;
import io.bullpen.state.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The keys of one operator: their IDs, their records, their row counts, and their runs in the current block. */
public final class OperatorKeys {
    private final BlockInput input;
    private final Supplier<StateStore> store;
    private final RunFinder runFinder;
    private final Supplier<SharedKeys> sharedKeys;
    private final KeySubset subset;
    private final KeyRecords records = new KeyRecords();
    private final int rowCountField = records.allocateField();
    private final BufferPool pool;
    private final BufferPool.Borrower borrower;
    private final Supplier<KeyRuns> runBuffer;
    private long blockNumber;

    public OperatorKeys(List<Expression> keys, BlockInput input, Supplier<StateStore> store) {
        this.store = store;
        this.input = input;
        runFinder = new RunFinder(keys, input);
        sharedKeys = input.shareInOrigin(List.of(SharedKeys.class, keys), scope -> new SharedKeys(keys, scope));
        subset = new KeySubset(sharedKeys.get().getTable());
        pool = input.getPool();
        borrower = pool.createBorrower();
        runBuffer = borrower.bindBuffer(KeyRuns.class, KeyRuns::new);
    }

    public KeyRecords getRecords() {
        return records;
    }

    public StateLog createLog() {
        return store.get().createLog();
    }

    public BufferPool getPool() {
        return pool;
    }

    /** Returns the borrower whose buffers are returned after each block. */
    public BufferPool.Borrower getBorrower() {
        return borrower;
    }

    public long getBlockNumber() {
        return blockNumber;
    }

    public KeyRuns getRuns() {
        return runBuffer.get();
    }

    public int size() {
        return subset.size();
    }

    public void beginStep(Step step) {
        sharedKeys.get().registerOperator(step, subset.getTable(), size());
    }

    /** Releases a replaced table also if the step had no rows. */
    public void finishStep() {
        subset.moveKeys(sharedKeys.get().getTable());
    }

    public void beginBlock(int rowCount) {
        blockNumber++;
        SharedKeys shared = sharedKeys.get();
        subset.moveKeys(shared.getTable());
        KeyRuns runs = getRuns();
        if (input.sharesOrigin(rowCount)) {
            runs.selectRows(shared.readRuns(), input.getOrigin(), input.getFirstSourceRow(), rowCount);
        } else {
            runFinder.findRuns(rowCount, subset.getTable(), runs);
        }
        translateIds(runs.getKeyIds(), runs.getCount());
        records.prefetchRecords(runs.getKeyIds(), runs.getCount());
    }

    public void finishBlock() {
        KeyRuns runs = getRuns();
        records.addToField(runs.getLengths(), runs.getKeyIds(), runs.getCount(), rowCountField);
        borrower.returnBuffers();
    }

    /** Returns the ID of each of the first {@code count} rows of {@code columns}, and adds the keys that are new. */
    public int[] internKeys(Vector[] columns, int count) {
        int[] keyIds = new int[count];
        subset.getTable().internKeys(columns, count, keyIds);
        translateIds(keyIds, count);
        return keyIds;
    }

    /** Returns new vectors that hold the given keys. */
    public Vector[] gatherKeys(int[] keyIds) {
        return subset.gatherKeys(keyIds);
    }

    /** Writes the number and the values of the given keys. */
    public void writeKeys(ByteWriter target, int[] keyIds) {
        target.writeVarint(keyIds.length);
        for (Vector column : gatherKeys(keyIds)) {
            VectorCodec.writeRows(target, column, keyIds.length);
        }
    }

    /** Returns the ID of each key that {@link #writeKeys} wrote, or {@link KeyChanges#UNSELECTED} if {@code filter} omits it. */
    public int[] readKeys(ByteReader source, StatefulOperator.KeyFilter filter) {
        int[] keyIds = new int[source.readVarintAsInt()];
        Vector[] columns = subset.getTable().readKeys(source, keyIds.length);
        int[] selected = filter.selectKeys(columns, keyIds.length);
        int[] selectedIds =
                internKeys(subset.getTable().gatherRows(columns, selected, selected.length), selected.length);
        Arrays.fill(keyIds, KeyChanges.UNSELECTED);
        for (int i = 0; i < selected.length; i++) {
            keyIds[selected[i]] = selectedIds[i];
        }
        return keyIds;
    }

    /** Returns the number of rows that a key had before the current block. */
    public long getRowCount(int keyId) {
        return records.getField(keyId, rowCountField);
    }

    public void addRows(int keyId, long count) {
        records.setField(keyId, rowCountField, getRowCount(keyId) + count);
    }

    public void releaseKeys() {
        sharedKeys.get().removeUsedKeys(size());
    }

    /** Returns the memory of the whole shared table. */
    public long getTableBytes() {
        return subset.getTable().getRetainedBytes();
    }

    public long getRetainedBytes() {
        return sharedKeys.get().getShareBytes(subset.getTable(), size())
                + subset.getRetainedBytes()
                + records.getRetainedBytes();
    }

    private void translateIds(int[] ids, int count) {
        subset.translateIds(ids, count);
        sharedKeys.get().addUsedKeys(subset.size() - records.size());
        records.reserveKeys(subset.size());
    }
}
