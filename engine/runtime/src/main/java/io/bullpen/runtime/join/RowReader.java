package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.ColumnReader;
import java.util.List;

/** Collects stored rows, and decodes them in batches. */
final class RowReader {
    private final List<ColumnReader> readers;
    private final RowConsumer consumer;
    private final long[] addresses = new long[JoinInput.COPY_BATCH_ROWS];
    private final int[] keyIds = new int[JoinInput.COPY_BATCH_ROWS];
    private int count;

    /** Receives rows, which are in event order for each key. It may overwrite {@code keyIds}, and must not release addresses. */
    @FunctionalInterface
    interface RowConsumer {
        void acceptRows(Vector[] columns, int[] keyIds, int count);
    }

    /** Decodes {@code columns} from rows that have {@code format}. */
    RowReader(RowFormat format, List<ColumnReference> columns, RowConsumer consumer) {
        this.consumer = consumer;
        readers = columns.stream()
                .map(column -> {
                    Vector values = new Vector(column.type());
                    return format.bindColumn(column, () -> addresses, () -> count, () -> values);
                })
                .toList();
    }

    void addRow(int keyId, long address) {
        if (count == addresses.length) {
            flushRows();
        }
        keyIds[count] = keyId;
        addresses[count++] = address;
    }

    /** Is {@link #addRow}, but replaces the previous row if that has the same key. */
    void addLastRow(int keyId, long address) {
        count -= count > 0 && keyIds[count - 1] == keyId ? 1 : 0;
        addRow(keyId, address);
    }

    /** Must precede each release of the addresses. */
    void flushRows() {
        if (count > 0) {
            consumer.acceptRows(readers.stream().map(ColumnReader::read).toArray(Vector[]::new), keyIds, count);
            count = 0;
        }
    }
}
