package io.bullpen.runtime.stateless;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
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
    private final Map<PackedColumns, Supplier<Vector>> packedRowsByTable = new HashMap<>();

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
            PackedColumns.Field field = table.findPackedField(source);
            ColumnReader matched =
                    field == null ? () -> gatherColumn(source, buffer.get()) : bindField(source, field, buffer);
            scope.defineColumn(
                    new ColumnReference(join.columnNames().get(index), source.getType()),
                    () -> markUnmatchedRows(matched.read()));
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

    private Vector gatherColumn(Vector source, Vector target) {
        Prefetcher.prefetchTable(source.getWords(), source.getWords().length, scope.getRowCount());
        target.gather(source, matches.get().tableRows, scope.getRowCount());
        return target;
    }

    private ColumnReader bindField(Vector source, PackedColumns.Field field, Supplier<Vector> buffer) {
        Supplier<Vector> packedRows = packedRowsByTable.computeIfAbsent(field.owner(), owner -> {
            Supplier<Vector> packedBuffer = scope.getBorrower().bindVector(SqlType.BIGINT);
            return scope.cachePerBatch(() -> gatherColumn(owner.getRows(), packedBuffer.get()));
        });
        return () -> {
            Vector target = buffer.get();
            target.reset(scope.getRowCount());
            if (source.getType().kind() == TypeKind.VARCHAR) {
                target.setDictionary(source.getDictionary());
            }
            field.unpackWords(packedRows.get().getWords(), scope.getRowCount(), target.getWords());
            target.appendMarks(0, source, matches.get().tableRows, scope.getRowCount());
            return target;
        };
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
