package io.bullpen.statistics;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.jspecify.annotations.Nullable;

/**
 * Counts the distinct values of VARCHAR columns over all rows, not only the sampled ones. A decoder has already removed
 * the duplicates, so only the new entries of its dictionaries reach the sketches.
 */
final class DistinctStringCounter {
    /** Gives a standard error of about 5%, in about 300 bytes. */
    private static final int LOG2_BUCKET_COUNT = 9;

    /** The long strings of a column that no query reads still have their duplicates, and one in this many is counted. */
    private static final int UNINDEXED_STRIDE = 17;

    private final SortedMap<Integer, ColumnSketch> sketchesByColumn = new TreeMap<>();

    private static final class ColumnSketch {
        final HllUnion union = new HllUnion(LOG2_BUCKET_COUNT);

        @Nullable
        StringDictionary dictionary;

        int nextCode;
    }

    DistinctStringCounter(StreamTable table) {
        for (int index = 0; index < table.columns().size(); index++) {
            if (table.columns().get(index).type().kind() == TypeKind.VARCHAR) {
                sketchesByColumn.put(index, new ColumnSketch());
            }
        }
    }

    void addNewStrings(Vector[] columns) {
        sketchesByColumn.forEach((index, sketch) -> {
            StringDictionary dictionary = columns[index].getDictionary();
            if (dictionary != sketch.dictionary) {
                sketch.dictionary = dictionary;
                sketch.nextCode = 0;
            }
            while (sketch.nextCode < dictionary.size()) {
                sketch.union.update(dictionary.getHash(sketch.nextCode));
                sketch.nextCode += dictionary.isIndexed() ? 1 : UNINDEXED_STRIDE;
            }
        });
    }

    ByteSlice encodeSketches() {
        ByteWriter target = new ByteWriter();
        sketchesByColumn
                .values()
                .forEach(sketch ->
                        target.writeSlice(ByteSlice.of(sketch.union.getResult().toCompactByteArray())));
        return ByteSlice.of(target.toSlice().copyBytes());
    }

    void mergeSketches(ByteSlice encoded) {
        ByteReader source = new ByteReader(encoded);
        sketchesByColumn
                .values()
                .forEach(sketch ->
                        sketch.union.update(HllSketch.heapify(source.readSlice().copyBytes())));
    }

    /** Returns the distinct counts by column index. */
    Map<Integer, Double> estimateCounts() {
        Map<Integer, Double> counts = new TreeMap<>();
        sketchesByColumn.forEach((index, sketch) -> counts.put(index, sketch.union.getEstimate()));
        return counts;
    }
}
