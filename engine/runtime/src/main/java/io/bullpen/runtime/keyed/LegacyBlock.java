package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.NamedSections;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The imported rows of a block in the formats 1 to 3. They include expired rows, because a delta records no removals.
 *
 * <pre>
 * snapshot or delta: | for each block: byte count: varint | block |
 * block:             | row count: varint | the key of each row, as by KeyTable | a named section per column, as by VectorCodec |
 * </pre>
 *
 * @param rows the indexes of the imported rows among the {@code writtenCount} rows of the block
 * @param keyIds has an element for each of {@code rows}
 */
record LegacyBlock(int writtenCount, int[] rows, int[] keyIds, NamedSections sections) {
    /** Imports the rows whose keys pass {@code filter}, and whose IDs in {@code keys} then pass {@code idFilter}. */
    static LegacyBlock readFrom(ByteReader source, KeyTable keys, KeyFilter filter, IntPredicate idFilter) {
        int writtenCount = source.readVarintAsInt();
        Vector[] writtenKeys = keys.readKeys(source, writtenCount);
        int[] rows = filter.selectKeys(writtenKeys, writtenCount);
        int[] keyIds = new int[rows.length];
        keys.internKeys(keys.gatherRows(writtenKeys, rows, rows.length), rows.length, keyIds);
        int[] kept = IntStream.range(0, rows.length)
                .filter(i -> idFilter.test(keyIds[i]))
                .toArray();
        return new LegacyBlock(
                writtenCount,
                Arrays.stream(kept).map(i -> rows[i]).toArray(),
                Arrays.stream(kept).map(i -> keyIds[i]).toArray(),
                new NamedSections(source));
    }

    /** Returns the imported rows of each of {@code columns}. One that the block lacks is NULL. */
    Vector[] readColumns(List<ColumnReference> columns) {
        return columns.stream()
                .map(column -> {
                    var imported = new Vector(column.type());
                    imported.gather(sections.readColumn(column.name(), column.type(), writtenCount), rows, rows.length);
                    return imported;
                })
                .toArray(Vector[]::new);
    }

    long[] readWords(String name) {
        return readColumns(List.of(new ColumnReference(name, SqlType.BIGINT)))[0].getWords();
    }
}
