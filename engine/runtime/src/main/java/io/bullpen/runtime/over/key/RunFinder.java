package io.bullpen.runtime.over.key;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;
import java.util.function.Supplier;

/** Finds the runs of a batch by comparing adjacent rows, so that a key is looked up once per run. */
final class RunFinder {
    private final BoundColumns keyColumns;
    private final BufferPool.Borrower borrower;
    private final List<Supplier<Vector>> keyBuffers;
    private final Vector[] runKeys;

    RunFinder(List<Expression> keys, InputBinder binder) {
        keyColumns = new BoundColumns(keys, binder);
        borrower = binder.getPool().createBorrower();
        keyBuffers = keys.stream().map(key -> borrower.bindVector(key.type())).toList();
        runKeys = new Vector[keys.size()];
    }

    /** Replaces the runs of {@code target}, and gives them the IDs that their keys have in {@code table}. */
    void findRuns(int rowCount, KeyTable table, KeyRuns target) {
        Vector[] columns = keyColumns.readVectors();
        target.findRuns(columns, rowCount);
        for (int i = 0; i < runKeys.length; i++) {
            runKeys[i] = keyBuffers.get(i).get();
            runKeys[i].gather(columns[i], target.getStarts(), target.getCount());
        }
        table.internKeys(runKeys, target.getCount(), target.getKeyIds());
        borrower.returnBuffers();
    }
}
