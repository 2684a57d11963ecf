package io.bullpen.benchmark.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.RecordValues;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The source rows that one task has received for the next step. */
final class DecodedRows implements TaskGraph.SourceRows {
    private static final int CAPACITY = Vector.BATCH_CAPACITY;

    private final RowDecoder decoder;
    private final RecordValues values = new RecordValues();
    private final List<SqlType> types;
    private final List<StringDictionary> dictionaries;
    private final List<Vector[]> batches = new ArrayList<>();
    private final AtomicLong nextOffset;
    private int rowCount;
    private int loadedBatchCount;

    DecodedRows(StreamTable table) {
        decoder = RowDecoder.create(table);
        types = Stream.concat(table.columns().stream().map(Column::type), Stream.of(SqlType.BIGINT))
                .toList();
        dictionaries =
                Stream.generate(StringDictionary::new).limit(types.size()).toList();
        nextOffset = new AtomicLong();
    }

    private DecodedRows(DecodedRows sibling) {
        decoder = sibling.decoder;
        types = sibling.types;
        dictionaries = sibling.dictionaries;
        nextOffset = sibling.nextOffset;
    }

    /** Returns an empty instance for another step of the same reader. */
    DecodedRows createSibling() {
        return new DecodedRows(this);
    }

    void decodeRecords(int partition, ByteSlice records) {
        ByteReader source = new ByteReader(records);
        while (source.getRemaining() > 0) {
            int maxCount = Math.min(RecordValues.CAPACITY, CAPACITY - rowCount % CAPACITY);
            values.reset(records.array());
            while (source.getRemaining() > 0 && values.getCount() < maxCount) {
                ByteReader keyAndValue = new ByteReader(source.readBytes(source.readInt()));
                int keyLength = Math.max(0, (int) keyAndValue.readVarint());
                keyAndValue.readBytes(keyLength);
                ByteSlice value = keyAndValue.readSlice();
                values.addValue(value.offset(), value.length());
            }
            decodeValues(partition);
        }
    }

    @Override
    public int loadBatch() {
        int remaining = rowCount - CAPACITY * loadedBatchCount++;
        if (remaining <= 0) {
            rowCount = 0;
            loadedBatchCount = 0;
        }
        return Math.clamp(remaining, 0, CAPACITY);
    }

    @Override
    public Vector getColumn(int index) {
        return batches.get(loadedBatchCount - 1)[index];
    }

    private void decodeValues(int partition) {
        if (rowCount == batches.size() * CAPACITY) {
            batches.add(types.stream().map(Vector::new).toArray(Vector[]::new));
        }
        Vector[] columns = batches.get(rowCount / CAPACITY);
        int row = rowCount % CAPACITY;
        for (int i = 0; row == 0 && i < columns.length; i++) {
            columns[i].reset(CAPACITY);
            columns[i].setDictionary(dictionaries.get(i));
        }
        decoder.decodeRows(values, columns, row);
        long firstOffset = nextOffset.getAndAdd(values.getCount());
        for (int i = 0; i < values.getCount(); i++) {
            String error = decoder.getProblem(i);
            if (error != null) {
                throw new IllegalArgumentException(
                        "The stream does not have the columns of a generated trade: " + error);
            }
            columns[columns.length - 1].getWords()[row + i] = Position.toSequence(partition, firstOffset + i);
        }
        rowCount += values.getCount();
    }
}
