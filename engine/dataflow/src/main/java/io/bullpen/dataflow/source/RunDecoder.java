package io.bullpen.dataflow.source;

import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.RecordValues;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Decodes record batches for a reader, on another task's thread. It has dictionaries of its own, so the reader uses its
 * runs only while no thread decodes.
 */
final class RunDecoder {
    private final StreamTable table;
    private final RecordClassifier classifier;
    private final long maxDictionaryBytes;
    private final List<CodeMap> codeMaps;

    /** Has the dictionaries that the next run continues. */
    private RowChunk lastRows;

    /** The rows of consecutive {@linkplain RecordClassifier#countOrdinaryRecords ordinary records}. */
    record Run(RunDecoder decoder, long firstOffset, int recordCount, int meanValueBytes, Vector[] columns) {
        /** Copies {@code count} rows from {@code firstRow} on, with the codes of the targets' dictionaries. */
        void copyRows(int firstRow, int count, Vector[] targets, int firstTargetRow) {
            for (int index = 0; index < decoder.codeMaps.size(); index++) {
                Vector target = targets[index];
                copyValues(columns[index], firstRow, count, target, firstTargetRow);
                if (target.getType().kind() == TypeKind.VARCHAR) {
                    decoder.codeMaps
                            .get(index)
                            .translateCodes(columns[index].getDictionary(), target, firstTargetRow, count);
                }
            }
        }

        private static void copyValues(Vector source, int firstRow, int count, Vector target, int firstTargetRow) {
            System.arraycopy(source.getWords(), firstRow, target.getWords(), firstTargetRow, count);
            if (source.hasMarks() || target.hasMarks()) {
                System.arraycopy(source.useMarks(), firstRow, target.useMarks(), firstTargetRow, count);
            }
            for (int i = 0; (source.isWide() || target.isWide()) && i < count; i++) {
                target.setWide(firstTargetRow + i, source.getHighWord(firstRow + i), source.getWords()[firstRow + i]);
            }
        }
    }

    /** Remembers the reader's code for each of this decoder's strings in one column. */
    private static final class CodeMap {
        private List<StringDictionary> dictionaries = List.of();

        /** Each code plus one, or 0 if it is unknown. */
        private int[] targetCodes = {};

        void translateCodes(StringDictionary source, Vector column, int firstRow, int count) {
            StringDictionary target = column.getDictionary();
            if (!dictionaries.equals(List.of(source, target))) {
                dictionaries = List.of(source, target);
                Arrays.fill(targetCodes, 0);
            }
            targetCodes = IntArrays.grow(targetCodes, source.size());
            long[] words = column.getWords();
            for (int row = firstRow; row < firstRow + count; row++) {
                if (column.getMark(row) != Vector.PRESENT) {
                    words[row] = 0;
                    continue;
                }
                int code = (int) words[row];
                if (targetCodes[code] == 0) {
                    targetCodes[code] = target.intern(source, code) + 1;
                }
                words[row] = targetCodes[code] - 1L;
            }
        }
    }

    RunDecoder(StreamEntry stream, long maxDictionaryBytes) {
        this.maxDictionaryBytes = maxDictionaryBytes;
        table = stream.table();
        classifier = new RecordClassifier(stream);
        codeMaps = Stream.generate(CodeMap::new).limit(table.columns().size()).toList();
        lastRows = new RowChunk(table);
    }

    /** Returns runs of a batch until they have used up {@code freeBytes}. The reader decodes the records that they omit. */
    List<Run> decodeBatch(int partition, RecordCursor record, SchemaHistory history, AtomicLong freeBytes) {
        classifier.setHistory(history);
        List<Run> runs = new ArrayList<>();
        long nextOffset = 0;
        while (freeBytes.get() > 0
                && record.advanceTo(nextOffset)
                && record.getValueLength() <= RecordClassifier.MAX_ORDINARY_BYTES) {
            long firstOffset = record.getOffset();
            Vector[] columns = allocateColumns();
            int decodedCount = classifier.decodeRecords(partition, record, RecordValues.CAPACITY, columns, 0);
            int count = classifier.countOrdinaryRecords(partition, record, columns, 0, decodedCount);
            runs.add(new Run(this, firstOffset, count, classifier.getMeanValueBytes(), columns));
            freeBytes.addAndGet(-Math.max(
                    decodedCount * classifier.getMeanValueBytes(),
                    RecordValues.CAPACITY * Long.BYTES * columns.length));
            nextOffset = firstOffset + decodedCount;
        }
        return runs;
    }

    private Vector[] allocateColumns() {
        RowChunk rows = new RowChunk(table);
        rows.reset(RecordValues.CAPACITY, lastRows);
        rows.replaceDictionaries(dictionary -> dictionary.exceeds(maxDictionaryBytes));
        lastRows = rows;
        return rows.getColumns();
    }
}
