package io.bullpen.runtime.stateless;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Finds the reference row of each row of a batch, once for all filters, and adds the joined columns to its scope. */
final class BatchLookup {
    private final ExpressionScope scope;
    private final LookupTable table;
    private final boolean outer;
    private final BoundColumns keyColumns;
    private final Supplier<Matches> matches;

    private static final class Matches {
        /** Is 0 for a row without a match. */
        final int[] tableRows = new int[Vector.BATCH_CAPACITY];

        final RowMask matchedRows = new RowMask();
    }

    BatchLookup(PhysicalOperator.LookupJoin join, LookupTable table, ExpressionScope scope) {
        this.scope = scope;
        this.table = table;
        outer = join.outer();
        keyColumns = new BoundColumns(join.keys(), scope);
        Supplier<Matches> matchBuffer = scope.getBorrower().bindBuffer(Matches.class, Matches::new);
        matches = scope.cachePerBatch(() -> findMatches(matchBuffer.get()));
        for (int index = 0; index < join.columnNames().size(); index++) {
            Vector source = table.getColumn(index);
            Supplier<Vector> buffer = scope.getBorrower().bindVector(source.getType());
            scope.defineColumn(
                    new ColumnReference(join.columnNames().get(index), source.getType()),
                    () -> gatherColumn(source, buffer.get()));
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

    private Matches findMatches(Matches found) {
        int rowCount = scope.getRowCount();
        int[] tableRows = found.tableRows;
        table.findRows(keyColumns.readVectors(), rowCount, tableRows);
        found.matchedRows.selectAll(rowCount);
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            signBits |= tableRows[row];
        }
        long[] maskWords = found.matchedRows.getWords();
        for (int row = 0; signBits < 0 && row < rowCount; row++) {
            maskWords[row / Long.SIZE] ^= (long) (tableRows[row] >>> 31) << row;
            tableRows[row] = Math.max(tableRows[row], 0);
        }
        return found;
    }

    /** An inner join removes the rows without a match, so its columns need no marks for them. */
    private Vector gatherColumn(Vector source, Vector target) {
        Matches found = matches.get();
        int rowCount = scope.getRowCount();
        Prefetcher.prefetchTable(source.getWords(), source.getWords().length, rowCount);
        target.gather(source, found.tableRows, rowCount);
        for (int row = 0; outer && row < rowCount; row++) {
            if (!found.matchedRows.containsRow(row)) {
                target.setMark(row, Vector.NULL);
            }
        }
        return target;
    }
}
