package io.bullpen.session.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.session.fanout.FeedCursor;
import io.bullpen.session.read.ResultChunk;
import java.util.List;
import java.util.Objects;

/** Applies the results of one version of a query to the table of an index. */
final class ResultApplier {
    /** Bounds the time for which a view waits. */
    private static final int ROWS_PER_UPDATE = 1024;

    private final IndexTable table;
    private final ClusterControl control;
    private final QueryEntry version;
    private final int[] mapping;
    private final int deletionColumn;
    private final ByteWriter encodedRow = new ByteWriter();
    private Catalog checkedCatalog = Catalog.EMPTY;
    private boolean replaced;
    private int remainingRowCount;

    ResultApplier(IndexTable table, ClusterControl control, QueryEntry version) {
        this.table = table;
        this.control = control;
        this.version = version;
        List<Column> columns = version.query().plan().columns();
        table.runUpdate(() -> table.setLayout(table.getLayout().addColumns(columns)));
        mapping = table.getLayout().mapColumns(columns);
        deletionColumn = IndexEntry.findDeletionColumn(columns);
    }

    /** Applies some rows of {@code cursor}, and returns true if it may have more. */
    boolean applyRows(FeedCursor cursor) {
        remainingRowCount = ROWS_PER_UPDATE;
        table.runUpdate(() -> {
            cursor.visitRows(this::applyRow);
            if (!replaced) {
                System.arraycopy(cursor.getOffsets(), 0, table.getOffsets(), 0, table.getOffsets().length);
            }
        });
        return remainingRowCount == 0;
    }

    /** Returns true once the query has another version, whose rows this one's columns would not fully decode. */
    @SuppressWarnings("ReferenceEquality") // It is tested for each row.
    boolean isReplaced() {
        Catalog catalog = control.getCatalog();
        if (catalog != checkedCatalog) {
            checkedCatalog = catalog;
            QueryEntry latest = catalog.queries().get(version.query().id());
            replaced |= latest == null || !latest.isCurrent();
        }
        return replaced;
    }

    private boolean applyRow(ResultChunk chunk, int row) {
        // The feed has read the catalog after it fetched the chunk.
        if (isReplaced()) {
            return false;
        }
        table.getLayout().encodeRow(chunk, row, mapping, encodedRow);
        if (deletionColumn >= 0
                && Objects.equals(chunk.getColumn(deletionColumn).getObject(row), true)) {
            table.removeRow(encodedRow.getArray());
        } else {
            table.putRow(encodedRow.getArray(), encodedRow.getLength());
        }
        table.getOffsets()[chunk.getPartition()] = chunk.getOffset(row + 1);
        return --remainingRowCount > 0;
    }
}
