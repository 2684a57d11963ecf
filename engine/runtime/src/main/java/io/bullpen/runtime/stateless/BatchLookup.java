package io.bullpen.runtime.stateless;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reference row of each row of a batch, once for all filters, and adds the joined columns to its scope. If the keys
 * come in long runs, it looks up and reads one row per run.
 */
final class BatchLookup {
    private final ExpressionScope scope;
    private final Supplier<ReferenceVersion> versions;
    private final KeyMatcher matcher;
    private final boolean outer;
    private final BoundColumns keyColumns;
    private final Vector[] runKeys;
    private final Supplier<Matches> matches;
    private final List<JoinedColumn> columns = new ArrayList<>();
    private long batchNumber;

    /** A column of the table. Those that the previous batch has read are gathered together, while their rows are in the cache. */
    private static final class JoinedColumn {
        final int index;
        final Supplier<Vector> buffer;
        final Vector runValues;
        long readBatchNumber = -1;
        long gatheredBatchNumber = -1;

        JoinedColumn(int index, SqlType type, Supplier<Vector> buffer) {
            this.index = index;
            this.buffer = buffer;
            runValues = new Vector(type);
        }

        Vector getTarget(Matches found) {
            return found.byRun ? runValues : buffer.get();
        }
    }

    private static final class Matches {
        /** The reference row of each run if {@link #byRun}, and else of each row. Without a match, it is any readable row. */
        final int[] tableRows = new int[Vector.BATCH_CAPACITY];

        final RowMask matchedRows = new RowMask();
        final Runs runs = new Runs();
        boolean byRun;
        int count;
    }

    /** {@code versions} returns the version of the table that the current batch joins. */
    BatchLookup(PhysicalOperator.LookupJoin join, Supplier<ReferenceVersion> versions, ExpressionScope scope) {
        this.scope = scope;
        this.versions = versions;
        matcher = scope.share(List.of(KeyMatcher.class, join.table()), () -> new KeyMatcher(join.table()));
        outer = join.outer();
        keyColumns = new BoundColumns(join.keys(), scope);
        runKeys = join.keys().stream().map(key -> new Vector(key.type())).toArray(Vector[]::new);
        Supplier<Matches> matchBuffer = scope.getBorrower().bindBuffer(Matches.class, Matches::new);
        matches = scope.cachePerBatch(() -> findMatches(matchBuffer.get()));
        for (int index = 0; index < join.columnNames().size(); index++) {
            var column = new ColumnReference(
                    join.columnNames().get(index),
                    join.table().columns().get(index).type());
            defineColumn(column, index);
        }
    }

    long[] readMatchedRows() {
        return matches.get().matchedRows.getWords();
    }

    String formatKey(int row) {
        return Arrays.stream(keyColumns.readVectors())
                .map(column -> Objects.toString(column.getObject(row), "NULL"))
                .collect(Collectors.joining("|"));
    }

    private void defineColumn(ColumnReference column, int index) {
        var joined = new JoinedColumn(index, column.type(), scope.getBorrower().bindVector(column.type()));
        columns.add(joined);
        JoinedStrings strings = column.type().kind() == TypeKind.VARCHAR ? new JoinedStrings(index) : null;
        scope.defineColumn(column, () -> markUnmatchedRows(readColumn(joined, strings)));
    }

    private Matches findMatches(Matches found) {
        batchNumber++;
        int rowCount = scope.getRowCount();
        Vector[] keys = keyColumns.readVectors();
        found.byRun = found.runs.tryFindLongRuns(keys, rowCount);
        found.count = found.byRun ? found.runs.getCount() : rowCount;
        for (int index = 0; found.byRun && index < keys.length; index++) {
            runKeys[index].gather(keys[index], found.runs.getStarts(), found.count);
        }
        ReferenceVersion version = versions.get();
        matcher.findRows(version, found.byRun ? runKeys : keys, found.count, found.tableRows);

        found.matchedRows.selectAll(rowCount);
        int signBits = 0;
        for (int i = 0; i < found.count; i++) {
            signBits |= found.tableRows[i] - 1;
        }
        if (signBits < 0) {
            // Zeros in place of real values would send a whole batch of quotients to the code for errors.
            removeUnmatchedRows(
                    found,
                    Math.min(version.getBounds().firstRow(), version.getBounds().endRow() - 1));
        }
        return found;
    }

    private static void removeUnmatchedRows(Matches found, int substituteRow) {
        int[] tableRows = found.tableRows;
        long[] maskWords = found.matchedRows.getWords();
        int[] starts = found.runs.getStarts();
        for (int i = 0; i < found.count; i++) {
            int missing = (tableRows[i] - 1) >>> 31;
            tableRows[i] |= -missing & substituteRow;
            if (!found.byRun) {
                maskWords[i / Long.SIZE] ^= (long) missing << i;
            } else if (missing != 0) {
                for (int row = starts[i]; row < starts[i + 1]; row++) {
                    maskWords[row / Long.SIZE] ^= 1L << row;
                }
            }
        }
    }

    private Vector readColumn(JoinedColumn column, @Nullable JoinedStrings strings) {
        Matches found = matches.get();
        ReferenceVersion version = versions.get();
        if (column.gatheredBatchNumber != batchNumber || column.readBatchNumber == batchNumber) {
            gatherColumns(column, found, version);
        }
        column.readBatchNumber = batchNumber;
        Vector target = column.buffer.get();
        if (strings != null) {
            target.setDictionary(
                    strings.translateCodes(version, column.getTarget(found).getWords(), found.count));
        }
        if (found.byRun) {
            expandRuns(column.runValues, found.runs, target);
        }
        return target;
    }

    private void gatherColumns(JoinedColumn required, Matches found, ReferenceVersion version) {
        List<JoinedColumn> gathered = columns.stream()
                .filter(column -> column.equals(required)
                        || (column.readBatchNumber == batchNumber - 1 && column.gatheredBatchNumber != batchNumber))
                .toList();
        gathered.forEach(column -> column.gatheredBatchNumber = batchNumber);
        version.gatherColumns(
                gathered.stream().mapToInt(column -> column.index).toArray(),
                found.tableRows,
                found.count,
                gathered.stream().map(column -> column.getTarget(found)).toArray(Vector[]::new));
    }

    private static void expandRuns(Vector runValues, Runs runs, Vector target) {
        int[] starts = runs.getStarts();
        target.reset(runs.getRowCount());
        for (int run = 0; run < runs.getCount(); run++) {
            long word = runValues.getWords()[run];
            Arrays.fill(target.getWords(), starts[run], starts[run + 1], word);
            if (runValues.getMark(run) != Vector.PRESENT) {
                Arrays.fill(target.useMarks(), starts[run], starts[run + 1], Vector.NULL);
            }
            for (int row = starts[run]; runValues.isWide() && row < starts[run + 1]; row++) {
                target.setWide(row, runValues.getHighWord(run), word);
            }
        }
    }

    /** An inner join removes the rows without a match, so its columns need no marks for them. */
    private Vector markUnmatchedRows(Vector column) {
        for (int index = 0; outer && index < RowMask.countWords(scope.getRowCount()); index++) {
            for (long bits = ~readMatchedRows()[index]; bits != 0; bits &= bits - 1) {
                int row = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (row < scope.getRowCount()) {
                    column.setMark(row, Vector.NULL);
                }
            }
        }
        return column;
    }
}
