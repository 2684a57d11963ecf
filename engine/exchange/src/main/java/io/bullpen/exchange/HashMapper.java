package io.bullpen.exchange;

import io.bullpen.data.Hashing;
import io.bullpen.data.Prefetcher;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps the hash of each row's key to a number. For a key of one string column, it maps each dictionary entry once, as
 * soon as it has seen more rows of that dictionary than there are entries.
 */
final class HashMapper {
    private final Mapping mapping;
    private long[] hashes = {};
    private int[] results = {};
    private @Nullable StringDictionary dictionary;
    private long dictionaryRowCount;
    private int[] resultsByCode = {};
    private int mappedCodeCount;

    @FunctionalInterface
    interface Mapping {
        void mapHashes(long[] hashes, int count, int[] results);
    }

    HashMapper(Mapping mapping) {
        this.mapping = mapping;
    }

    /** Returns the number of each row, in an array that the next call reuses. */
    int[] mapRows(Vector[] keys, int rowCount) {
        if (keys.length != 1 || !tryMapDictionary(keys[0], rowCount)) {
            return hashAndMap(keys, rowCount);
        }
        results = IntArrays.grow(results, rowCount, 0);
        Prefetcher.prefetchTable(resultsByCode, mappedCodeCount, rowCount);
        long[] codes = keys[0].getWords();
        for (int row = 0; row < rowCount; row++) {
            results[row] = resultsByCode[(int) codes[row]];
        }
        return results;
    }

    private int[] hashAndMap(Vector[] keys, int rowCount) {
        hashes = LongArrays.grow(hashes, rowCount, 0);
        results = IntArrays.grow(results, rowCount, 0);
        Hashing.hashRows(keys, rowCount, hashes);
        mapping.mapHashes(hashes, rowCount, results);
        return results;
    }

    private boolean tryMapDictionary(Vector key, int rowCount) {
        if (key.getType().kind() != TypeKind.VARCHAR || key.hasMarks()) {
            return false;
        }
        StringDictionary current = key.getDictionary();
        if (!current.equals(dictionary)) {
            dictionary = current;
            dictionaryRowCount = 0;
            mappedCodeCount = 0;
        }
        dictionaryRowCount += rowCount;
        if (dictionaryRowCount <= current.size()) {
            return false;
        }
        while (mappedCodeCount < current.size()) {
            mapNextCodes(current);
        }
        return true;
    }

    private void mapNextCodes(StringDictionary current) {
        int count = Math.min(current.size() - mappedCodeCount, Vector.BATCH_CAPACITY);
        Vector codes = new Vector(SqlType.VARCHAR);
        codes.reset(count);
        codes.setDictionary(current);
        Arrays.setAll(codes.getWords(), i -> (long) mappedCodeCount + i);
        resultsByCode = IntArrays.grow(resultsByCode, current.size());
        System.arraycopy(hashAndMap(new Vector[] {codes}, count), 0, resultsByCode, mappedCodeCount, count);
        mappedCodeCount += count;
    }
}
