package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.ArgumentDomain;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.ValueDomain;
import io.bullpen.runtime.state.VectorCodec;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Percentiles, or {@code COUNT(DISTINCT)}, of an argument that always fits a word, on {@link SortedWords}. The partial of distinct values is
 * that of {@link DistinctAccumulator}. That of percentiles is the stored form of their definition, or:
 *
 * <pre>
 * | minus the number of distinct values: varint | their ordered words | their counts, both as words of ColumnCodec |
 * </pre>
 */
final class SortedWordsAccumulator extends ObjectAccumulator<SortedWords> implements ValueSetAccumulator {
    /** A value has at least this many times as many bytes in memory as in a partial. */
    private static final int MIN_COMPRESSION = 2;

    private final SqlType type;
    private final boolean distinct;
    private final ValueDomain domain;
    private Vector values;
    private long[] counts = {};

    SortedWordsAccumulator(Expression argument, boolean distinct) {
        super(
                List.of(argument),
                new GroupObjects<>(() -> new SortedWords(argument.type()), SortedWords::getRetainedBytes));
        this.distinct = distinct;
        type = argument.type();
        domain = new ValueDomain(type, new StringDictionary());
        values = new Vector(type);
    }

    static boolean supportsType(SqlType type) {
        return type.kind() != TypeKind.VARCHAR && !StoredValue.canBeWide(type);
    }

    /** Returns a partial of percentiles in the stored form of their definition. */
    static ByteReader convertPartial(ByteSlice partial, ArgumentDomain domain) {
        var source = new ByteReader(partial);
        int distinctCount = (int) -source.readVarint();
        if (distinctCount <= 0) {
            return new ByteReader(partial);
        }
        long[] words = new long[distinctCount];
        long[] counts = new long[distinctCount];
        ColumnCodec.readWords(source, words, distinctCount);
        ColumnCodec.readWords(source, counts, distinctCount);
        var converted = new ByteWriter();
        for (int i = 0; i < distinctCount; i++) {
            long bits = SortedWords.convertOrder(domain.getType(), words[i]);
            converted.writeVarint(counts[i]);
            domain.writeValue(converted, bits >> 63, bits);
        }
        converted.writeVarint(0);
        return new ByteReader(converted.toSlice());
    }

    @Override
    public void addValues(Vector[] inputs, GroupedRows batch) {
        long[] words = inputs[0].getWords();
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            if (inputs[0].getMark(row) == Vector.PRESENT) {
                objects.getOrCreateObject(batch.groups()[i]).addValue(words[row]);
            }
        }
    }

    @Override
    boolean hasState(int group) {
        return super.hasState(group) && objects.getOrCreateObject(group).countDistinct() > 0;
    }

    @Override
    void serializeState(int group, ByteWriter target) {
        SortedWords sorted = objects.getOrCreateObject(group);
        int distinctCount = sorted.countDistinct();
        target.writeVarint(distinct ? distinctCount : -distinctCount);
        if (distinct) {
            values.reset(distinctCount);
            for (int i = 0; i < distinctCount; i++) {
                values.getWords()[i] = SortedWords.convertOrder(type, sorted.getWords()[i]);
            }
            VectorCodec.writeRows(target, values, distinctCount);
        } else {
            ColumnCodec.writeWords(target, sorted.getWords(), distinctCount);
            ColumnCodec.writeWords(target, sorted.getCounts(), distinctCount);
        }
    }

    @Override
    public void addPartials(Vector[] partials, GroupedRows batch) {
        forEachPartial(partials[0], batch, this::addSerialized);
    }

    private void addSerialized(int group, ByteSlice partial) {
        var source = new ByteReader(partial);
        long first = source.readVarint();
        int distinctCount;
        if (distinct) {
            distinctCount = readDistinctValues(source, (int) first);
        } else if (first < 0) {
            distinctCount = (int) -first;
            reserveEntries(distinctCount);
            ColumnCodec.readWords(source, values.getWords(), distinctCount);
            ColumnCodec.readWords(source, counts, distinctCount);
        } else {
            distinctCount = 0;
            for (long count = first; count > 0; count = source.readVarint()) {
                reserveEntries(distinctCount + 1);
                counts[distinctCount] = count;
                values.getWords()[distinctCount++] =
                        SortedWords.convertOrder(type, domain.readValue(source).getWords()[0]);
            }
        }
        objects.getOrCreateObject(group).addEntries(values.getWords(), counts, distinctCount);
    }

    ResultWriter bindResults(AggregateCall call) {
        if (distinct) {
            return (groups, rowCount, target) -> {
                for (int i = 0; i < rowCount; i++) {
                    target.getWords()[i] = objects.getOrCreateObject(groups[i]).countDistinct();
                }
            };
        }
        var function = call.function().getDefinition().resultFactory().apply(call.getConstant());
        return (groups, rowCount, target) -> {
            for (int i = 0; i < rowCount; i++) {
                function.writeResult(objects.getOrCreateObject(groups[i]), target, i);
            }
        };
    }

    @Override
    public long estimateLargestSetBytes() {
        return (long) (objects.getRetainedBytes() * objects.estimateLargestShare()) / MIN_COMPRESSION;
    }

    @Override
    public void releaseMemory() {
        super.releaseMemory();
        values = new Vector(type);
        counts = LongArrays.EMPTY_ARRAY;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + values.getArrayBytes() + (long) counts.length * Long.BYTES;
    }

    private int readDistinctValues(ByteReader source, int distinctCount) {
        VectorCodec.readRows(source, values, distinctCount);
        reserveEntries(distinctCount);
        long[] words = values.getWords();
        for (int i = 0; i < distinctCount; i++) {
            words[i] = SortedWords.convertOrder(type, words[i]);
        }
        Arrays.sort(words, 0, distinctCount);
        Arrays.fill(counts, 0, distinctCount, 1);
        return distinctCount;
    }

    private void reserveEntries(int entryCount) {
        values.ensureCapacity(entryCount);
        counts = LongArrays.grow(counts, entryCount);
    }
}
