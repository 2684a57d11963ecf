package io.bullpen.runtime.join.legacy;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.NamedSections;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A snapshot of a join and its deltas, each of which has the rows that are newer than the previous part.
 *
 * <pre>
 * part: | key count: varint | keys | per input: a section with the row count of each key, and one per column |
 * </pre>
 */
public final class JoinSnapshot {
    private static final int OMITTED = -1;

    private final List<Part> parts = new ArrayList<>();

    /** The rows of one input in the order of time, with the ID of each one's key. */
    public record Rows(Vector[] columns, int[] keyIds) {}

    private record Part(int[] keyIds, NamedSections sections) {}

    /** Adds the keys that {@code filter} selects to {@code table}. */
    public JoinSnapshot(List<ByteSlice> snapshotAndDeltas, KeyTable table, KeyFilter filter) {
        for (ByteSlice bytes : snapshotAndDeltas) {
            ByteReader source = new ByteReader(bytes);
            int[] keyIds = new int[source.readVarintAsInt()];
            Vector[] keys = table.readKeys(source, keyIds.length);
            int[] selected = filter.selectKeys(keys, keyIds.length);
            int[] selectedIds = new int[selected.length];
            if (selected.length > 0) {
                table.internKeys(table.gatherRows(keys, selected, selected.length), selected.length, selectedIds);
            }
            Arrays.fill(keyIds, OMITTED);
            for (int i = 0; i < selected.length; i++) {
                keyIds[selected[i]] = selectedIds[i];
            }
            parts.add(new Part(keyIds, new NamedSections(source)));
        }
    }

    /** The first of {@code columns} is the event time. A column that a part lacks is NULL. */
    public Rows readRows(int inputIndex, List<ColumnReference> columns) {
        Vector[] values =
                columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        IntArrayList keyIds = new IntArrayList();
        parts.forEach(part -> appendRows(part, Integer.toString(inputIndex), columns, values, keyIds));

        int[] order = IntStream.range(0, keyIds.size()).toArray();
        long[] times = values[0].getWords();
        IntArrays.mergeSort(order, (first, second) -> Long.compare(times[first], times[second]));
        for (int index = 0; index < values.length; index++) {
            Vector sorted = new Vector(values[index].getType());
            sorted.gather(values[index], order, order.length);
            values[index] = sorted;
        }
        return new Rows(values, Arrays.stream(order).map(keyIds::getInt).toArray());
    }

    private static void appendRows(
            Part part, String name, List<ColumnReference> columns, Vector[] values, IntArrayList keyIds) {
        ByteReader counts = part.sections().findSection(List.of(name)).orElseThrow();
        int firstRow = keyIds.size();
        IntArrayList selected = new IntArrayList();
        int writtenCount = 0;
        for (int keyId : part.keyIds()) {
            int count = counts.readVarintAsInt();
            for (int i = 0; keyId != OMITTED && i < count; i++) {
                selected.add(writtenCount + i);
                keyIds.add(keyId);
            }
            writtenCount += count;
        }
        for (int index = 0; index < values.length; index++) {
            ColumnReference column = columns.get(index);
            Vector written = part.sections().readColumn(name + "." + column.name(), column.type(), writtenCount);
            values[index].ensureCapacity(keyIds.size());
            for (int i = 0; i < selected.size(); i++) {
                VectorRows.copyRow(written, selected.getInt(i), values[index], firstRow + i);
            }
        }
    }
}
