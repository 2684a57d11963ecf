package io.bullpen.runtime.join;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Decimals;
import io.bullpen.data.Hashing;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Computes what {@link PairDemands} needs to know of the rows of one input, and stores it with them. A part that would be equal in
 * all rows is omitted.
 *
 * <pre>
 * row:   | mask | measures | fingerprint |
 * chunk: | union of the masks | maximum of each measure |
 * </pre>
 */
final class RowSummaries {
    private final PairDemands.Side side;
    private final ExpressionScope scope;
    private final List<ColumnReader> predicates;
    private final long[] predicateBits;
    private final long allBits;
    private final List<ColumnReader> measureColumns;
    private final BoundColumns equatedColumns;

    /** The fingerprint of a row with a NULL in an equality, which differs between the inputs. */
    private final long nullFingerprint;

    private final boolean selective;
    private final boolean summarizesChunks;

    private final BufferPool.Borrower borrower;
    private final List<Supplier<Words>> wordBuffers;

    /** The summary words of the current batch, by their index in a row. They are borrowed until {@link #finishBatch}. */
    private final long[][] words;

    private static final class Words {
        long[] elements = {};
    }

    /** {@code input} resolves the columns of the batches. {@code searched} is true if rows of the other input look for matches here. */
    RowSummaries(PairDemands demands, int inputIndex, boolean searched, InputBinder input, BufferPool pool) {
        side = demands.getSide(inputIndex);
        selective = side.isSelective();
        summarizesChunks = selective && searched && side.equatedValues().isEmpty();
        nullFingerprint = inputIndex;
        scope = new ExpressionScope(input, pool);
        predicates = side.bitsByPredicate().keySet().stream()
                .filter(_ -> selective)
                .map(scope::bind)
                .toList();
        predicateBits = side.bitsByPredicate().values().stream()
                .mapToLong(Long::longValue)
                .toArray();
        allBits = Arrays.stream(predicateBits).reduce(0, (first, second) -> first | second);
        measureColumns = side.measures().stream()
                .map(measure -> scope.bind(measure.value()))
                .toList();
        equatedColumns = new BoundColumns(side.equatedValues(), scope);
        words = new long[countRowWords()][0];
        borrower = pool.createBorrower();
        wordBuffers = Stream.generate(() -> borrower.bindBuffer(Words.class, Words::new))
                .limit(words.length)
                .toList();
        scope.addConsumer(this::computeWords);
    }

    int countRowWords() {
        return (selective ? 1 + getMeasureCount() : 0) + (hasFingerprints() ? 1 : 0);
    }

    int countChunkWords() {
        return summarizesChunks ? 1 + getMeasureCount() : 0;
    }

    /** Returns a number that differs if stored summaries have another meaning. */
    long computeId() {
        byte[] text = ByteSlice.ofUtf8(
                        List.of(selective ? side.bitsByPredicate() : "", side.measures(), side.equatedValues())
                                .toString())
                .array();
        return Hashing.hashBytes(text, 0, text.length);
    }

    int getMeasureCount() {
        return measureColumns.size();
    }

    boolean isSelective() {
        return selective;
    }

    boolean hasFingerprints() {
        return !side.equatedValues().isEmpty();
    }

    /** Returns the mask of the summary at {@code address}. */
    long getMask(long address) {
        return selective ? Memory.getLong(address) : allBits;
    }

    void readMeasures(long address, double[] target, int index) {
        for (int measure = 0; measure < getMeasureCount(); measure++) {
            target[index + measure] = Double.longBitsToDouble(Memory.getLong(address + (1L + measure) * Long.BYTES));
        }
    }

    long getFingerprint(long address) {
        return Memory.getLong(address + (words.length - 1L) * Long.BYTES);
    }

    /** Returns the fingerprint of each row of the evaluated batch. */
    long[] getBatchFingerprints() {
        return words[words.length - 1];
    }

    /** Summarizes the {@code count} rows of the input's current batch. */
    void evaluateBatch(int count) {
        if (words.length > 0) {
            scope.acceptBatch(count);
        }
    }

    void finishBatch() {
        borrower.returnBuffers();
    }

    /** Removes all rows from the evaluated batch but the first {@code count} of the ascending {@code rows}. */
    void retainRows(int[] rows, int count) {
        for (long[] summaryWords : words) {
            for (int i = 0; i < count; i++) {
                summaryWords[i] = summaryWords[rows[i]];
            }
        }
    }

    /** Writes the summaries of the batch to {@code offset} in the rows at {@code addresses}. */
    void writeRows(long[] addresses, int count, int offset) {
        for (int index = 0; index < words.length; index++) {
            RowFormat.scatterWords(words[index], count, addresses, offset + index * Long.BYTES);
        }
    }

    /** Writes the summary of the rows of the batch from {@code start} to {@code end}. */
    void writeChunk(int start, int end, long address) {
        long mask = 0;
        for (int row = start; row < end; row++) {
            mask |= words[0][row];
        }
        Memory.putLong(address, mask);
        for (int index = 1; index <= getMeasureCount(); index++) {
            double max = Double.NEGATIVE_INFINITY;
            for (int row = start; row < end; row++) {
                double value = Double.longBitsToDouble(words[index][row]);
                max = words[0][row] != 0 && value > max ? value : max;
            }
            Memory.putLong(address + (long) index * Long.BYTES, Double.doubleToRawLongBits(max));
        }
    }

    private void computeWords(int count) {
        for (int index = 0; index < words.length; index++) {
            Words buffer = wordBuffers.get(index).get();
            buffer.elements = LongArrays.grow(buffer.elements, count, 0);
            words[index] = buffer.elements;
        }
        if (selective) {
            Arrays.fill(words[0], 0, count, 0);
            for (int index = 0; index < predicateBits.length; index++) {
                addBits(predicates.get(index).read(), predicateBits[index], count);
            }
            for (int index = 0; index < getMeasureCount(); index++) {
                computeMeasures(measureColumns.get(index).read(), index, count);
            }
        }
        if (hasFingerprints()) {
            computeFingerprints(equatedColumns.readVectors(), count, words[words.length - 1]);
        }
    }

    private void addBits(Vector conditions, long bits, int count) {
        long[] values = conditions.getWords();
        long[] masks = words[0];
        for (int i = 0; i < count; i++) {
            byte mark = conditions.getMark(i);
            masks[i] |= mark == Vector.PRESENT ? bits & -values[i] : mark == Vector.NULL ? 0 : bits;
        }
    }

    private void computeMeasures(Vector values, int index, int count) {
        PairDemands.Measure measure = side.measures().get(index);
        boolean isDouble = values.getType().kind() == TypeKind.DOUBLE;
        double unit = (measure.negated() ? -1 : 1)
                / (isDouble ? 1 : Decimals.toDoublePowerOfTen(values.getType().scale()));
        long[] source = values.getWords();
        long[] target = words[1 + index];
        for (int i = 0; i < count; i++) {
            double value = unit
                    * (isDouble
                            ? Double.longBitsToDouble(source[i])
                            : Decimals.estimateUnscaled(values.getHighWord(i), source[i]));
            byte mark = values.getMark(i);
            target[i] = Double.doubleToRawLongBits(
                    mark == Vector.PRESENT
                            ? value + Math.abs(value) * PairDemands.RELATIVE_MARGIN
                            : mark == Vector.NULL && !measure.acceptsNull()
                                    ? Double.NEGATIVE_INFINITY
                                    : Double.POSITIVE_INFINITY);
        }
    }

    private void computeFingerprints(Vector[] values, int count, long[] fingerprints) {
        Hashing.hashRows(values, count, fingerprints);
        for (Vector value : values) {
            for (int i = 0; value.hasMarks() && i < count; i++) {
                fingerprints[i] = value.getMark(i) == Vector.PRESENT ? fingerprints[i] : nullFingerprint;
            }
        }
    }
}
