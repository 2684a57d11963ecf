package io.bullpen.runtime.join;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.state.Memory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * The layout of the stored rows of one input. A row has a fixed size, and is found by its address.
 *
 * <pre>
 * row: | event time | a word per further column, or two for a wide decimal | a mark byte per column, padded | summary words |
 * </pre>
 *
 * @param names of the columns, of which the first is the event time
 * @param summaryId identifies what the {@link RowSummaries} compute
 * @param chunkSummaryWords the summary words in the header of a chunk
 */
record RowFormat(
        List<String> names, List<Integer> wordCounts, int summaryWords, int chunkSummaryWords, long summaryId) {
    private static final int MAX_NARROW_PRECISION = 18;

    static RowFormat of(List<ColumnReference> columns, RowSummaries summaries) {
        return new RowFormat(
                columns.stream().map(ColumnReference::name).toList(),
                columns.stream().map(column -> countWords(column.type())).toList(),
                summaries.countRowWords(),
                summaries.countChunkWords(),
                summaries.computeId());
    }

    static RowFormat readFrom(ByteReader source) {
        List<String> names = new ArrayList<>();
        List<Integer> wordCounts = new ArrayList<>();
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            names.add(source.readString());
            wordCounts.add(source.readVarintAsInt());
        }
        return new RowFormat(names, wordCounts, source.readVarintAsInt(), source.readVarintAsInt(), source.readLong());
    }

    static long getTime(long address) {
        return Memory.getLong(address);
    }

    void writeTo(ByteWriter target) {
        target.writeVarint(names.size());
        for (int index = 0; index < names.size(); index++) {
            target.writeString(names.get(index));
            target.writeVarint(wordCounts.get(index));
        }
        target.writeVarint(summaryWords);
        target.writeVarint(chunkSummaryWords);
        target.writeLong(summaryId);
    }

    int getRowBytes() {
        return getSummaryOffset() + summaryWords * Long.BYTES;
    }

    int getSummaryOffset() {
        return getOffset(names.size()) + Math.ceilDiv(names.size() - 1, Long.BYTES) * Long.BYTES;
    }

    /**
     * Writes {@code count} rows to {@code addresses}.
     *
     * @param stringAddresses where the {@linkplain StringFields#measureRows long strings} of each row go. It is overwritten
     */
    void writeRows(Vector[] columns, int count, long[] addresses, long[] stringAddresses) {
        int marksOffset = getOffset(names.size());
        for (int offset = marksOffset; offset < getSummaryOffset(); offset += Long.BYTES) {
            for (int i = 0; i < count; i++) {
                Memory.putLong(addresses[i] + offset, 0);
            }
        }
        int offset = 0;
        for (int index = 0; index < columns.length; index++) {
            Vector column = columns[index];
            if (column.getType().kind() == TypeKind.VARCHAR) {
                StringFields.writeStrings(column, count, addresses, offset, stringAddresses);
            } else {
                scatterWords(column.getWords(), count, addresses, offset);
            }
            for (int i = 0; wordCounts.get(index) == 2 && i < count; i++) {
                Memory.putLong(addresses[i] + offset + Long.BYTES, column.getHighWord(i));
            }
            for (int i = 0; index > 0 && column.hasMarks() && i < count; i++) {
                Memory.putByte(addresses[i] + marksOffset + index - 1, column.getMark(i));
            }
            offset += wordCounts.get(index) * Long.BYTES;
        }
    }

    static void scatterWords(long[] words, int count, long[] addresses, int offset) {
        for (int i = 0; i < count; i++) {
            Memory.putLong(addresses[i] + offset, words[i]);
        }
    }

    /** Returns a reader of {@code column} in the rows at the current {@code addresses}. It is NULL if this format lacks it. */
    ColumnReader bindColumn(
            ColumnReference column, Supplier<long[]> addresses, IntSupplier rowCount, Supplier<Vector> buffer) {
        int index = names.indexOf(column.name());
        if (index < 0) {
            return () -> {
                Vector target = buffer.get();
                target.reset(rowCount.getAsInt());
                Arrays.fill(target.useMarks(), 0, rowCount.getAsInt(), Vector.NULL);
                return target;
            };
        }
        int offset = getOffset(index);
        int markOffset = getOffset(names.size()) + index - 1;
        boolean isWide = wordCounts.get(index) == 2;
        StringFields strings = column.type().kind() == TypeKind.VARCHAR ? new StringFields() : null;
        return () -> {
            Vector target = buffer.get();
            long[] rows = addresses.get();
            int count = rowCount.getAsInt();
            target.reset(count);
            int markBits = gatherWords(rows, count, offset, markOffset, target.getWords());
            for (int i = 0; index > 0 && markBits != 0 && i < count; i++) {
                target.setMark(i, Memory.getByte(rows[i] + markOffset));
            }
            for (int i = 0; isWide && i < count; i++) {
                target.setWide(i, Memory.getLong(rows[i] + offset + Long.BYTES), target.getWords()[i]);
            }
            if (strings != null) {
                target.setDictionary(strings.decodeFields(target.getWords(), count, rows));
            }
            return target;
        };
    }

    /** Returns the union of the bits of the marks. */
    private static int gatherWords(long[] rows, int count, int offset, int markOffset, long[] words) {
        int markBits = 0;
        for (int i = 0; i < count; i++) {
            words[i] = Memory.getLong(rows[i] + offset);
            markBits |= Memory.getByte(rows[i] + markOffset);
        }
        return markBits;
    }

    private int getOffset(int columnIndex) {
        int wordCount = 0;
        for (int index = 0; index < columnIndex; index++) {
            wordCount += wordCounts.get(index);
        }
        return wordCount * Long.BYTES;
    }

    private static int countWords(SqlType type) {
        return type.kind() == TypeKind.DECIMAL && type.precision() > MAX_NARROW_PRECISION ? 2 : 1;
    }
}
