package io.bullpen.runtime.over.key;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key table of all OVER operators with one origin and one list of keys. The runs of a batch are found, and their keys
 * are looked up and stored, once for all filters.
 *
 * <p>An operator can outlive its origin, or be replaced within it. So each registers at the start of every step, and moves
 * its keys if another table is then chosen. That is the largest one, or an empty one if most keys are no longer used.
 */
final class SharedKeys {
    /** A smaller table is not worth a replacement. */
    private static final int MIN_REPLACED_BYTES = 1 << 17;

    private static final int MAX_KEYS_PER_USED_KEY = 4;

    private final List<SqlType> types;
    private final BatchScope scope;
    private final RunFinder runFinder;
    private final Supplier<KeyRuns> runBuffer;
    private final Supplier<KeyRuns> batchRuns;
    private KeyTable table;
    private @Nullable Step currentStep;
    /** Is false from the first use of the table in a step, after which it must not change. */
    private boolean choosingTable;
    /** The sum of the key counts of all operators. */
    private long usedKeyCount;

    SharedKeys(List<Expression> keys, BatchScope scope) {
        this.scope = scope;
        types = keys.stream().map(Expression::type).toList();
        runFinder = new RunFinder(keys, scope);
        runBuffer = scope.getBorrower().bindBuffer(KeyRuns.class, KeyRuns::new);
        batchRuns = scope.cachePerBatch(this::findRuns);
        table = KeyTable.createShared(types);
    }

    /** Notes that an operator uses {@code keyCount} keys of {@code operatorTable} at the start of {@code step}. */
    void registerOperator(Step step, KeyTable operatorTable, int keyCount) {
        if (!step.equals(currentStep)) {
            currentStep = step;
            choosingTable = true;
            usedKeyCount = 0;
        }
        usedKeyCount += keyCount;
        if (choosingTable && operatorTable.size() > table.size()) {
            table = operatorTable;
        }
    }

    /** Notes that an operator has started to use {@code keyCount} more keys. */
    void addUsedKeys(int keyCount) {
        usedKeyCount += keyCount;
    }

    /** Notes that an operator was discarded. During a restore, the table can be replaced without waiting for a step. */
    void removeUsedKeys(int keyCount) {
        usedKeyCount -= keyCount;
        choosingTable |= currentStep == null;
    }

    KeyTable getTable() {
        if (choosingTable) {
            choosingTable = false;
            if (table.size() > MAX_KEYS_PER_USED_KEY * usedKeyCount && table.getRetainedBytes() > MIN_REPLACED_BYTES) {
                table = KeyTable.createShared(types);
            }
        }
        return table;
    }

    /** Returns the runs of the origin's batch, with IDs of {@link #getTable}. */
    KeyRuns readRuns() {
        return batchRuns.get();
    }

    /** Returns the share of the memory of {@code operatorTable} of an operator with {@code keyCount} keys. */
    long getShareBytes(KeyTable operatorTable, int keyCount) {
        return operatorTable.getRetainedBytes()
                * keyCount
                / Math.max(usedKeyCount, Math.max(operatorTable.size() / MAX_KEYS_PER_USED_KEY, keyCount + 1));
    }

    private KeyRuns findRuns() {
        runFinder.findRuns(scope.getRowCount(), getTable(), runBuffer.get());
        return runBuffer.get();
    }
}
