package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Comparisons of one expression with constants. One binary search or table lookup finds a value's signature. */
final class ThresholdPredicates extends PredicateGroup {
    /** With fewer predicates, their own vectorized loops cost less than the search. */
    private static final int MIN_PREDICATE_COUNT = 5;

    /** Thresholds that are closer together than this need no search, because a table of all keys fits the L1 cache. */
    private static final int MAX_TABLE_SPAN = 1024;

    private final ScopeColumn operand;
    private final boolean comparesDoubles;

    /** The bits that differ between the signature of a key and that of the key below it. */
    private final SortedMap<Long, Long> flippedBitsByKey = new TreeMap<>();

    private long lowestSignature;

    /** The lowest key of each interval, in ascending order. The last one repeats up to a length of a power of two. */
    private long[] intervalStarts = {};

    private long[] intervalSignatures = {};

    /** The signature of each key from the one below the lowest threshold to the highest. Is empty if there are too many. */
    private long[] signatureTable = {};

    /**
     * A predicate that is TRUE exactly for the values whose keys are at or above {@code key}, or exactly for the others.
     * The <em>key</em> of a value is a word with the same order.
     */
    record Threshold(Expression operand, long key, boolean trueAbove) {}

    ThresholdPredicates(ExpressionScope scope, Expression operand) {
        super(scope);
        this.operand = scope.bindColumn(operand);
        comparesDoubles = operand.type().kind() == TypeKind.DOUBLE;
    }

    static @Nullable Threshold matchPredicate(Expression predicate) {
        if (!(predicate instanceof Call call)
                || !(call.arguments().getLast() instanceof Literal literal)
                || !(literal.toValue() instanceof Number constant)) {
            return null;
        }
        Inequality inequality = Inequality.find(call.function());
        if (inequality == null) {
            return null;
        }
        Expression operand = call.arguments().getFirst();
        BigDecimal exactKey = constant instanceof Double value
                ? BigDecimal.valueOf(WordFunctions.toOrderedWord(Double.doubleToRawLongBits(value)))
                : new BigDecimal(constant.toString())
                        .movePointRight(operand.type().scale());
        BigInteger key = inequality.greater() == inequality.inclusive()
                ? exactKey.setScale(0, RoundingMode.CEILING).toBigInteger()
                : exactKey.setScale(0, RoundingMode.FLOOR).toBigInteger().add(BigInteger.ONE);
        return key.bitLength() < Long.SIZE ? new Threshold(operand, key.longValue(), inequality.greater()) : null;
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        Threshold threshold = Objects.requireNonNull(matchPredicate(predicate));
        flippedBitsByKey.merge(threshold.key(), bit, (left, right) -> left | right);
        lowestSignature |= threshold.trueAbove() ? 0 : bit;
        int length = 2 * Integer.highestOneBit(flippedBitsByKey.size());
        intervalStarts = new long[length];
        intervalSignatures = new long[length];
        intervalSignatures[0] = lowestSignature;
        int index = 1;
        for (Map.Entry<Long, Long> flip : flippedBitsByKey.entrySet()) {
            Arrays.fill(intervalStarts, index, length, flip.getKey());
            Arrays.fill(intervalSignatures, index, length, intervalSignatures[index - 1] ^ flip.getValue());
            index++;
        }
        signatureTable = createSignatureTable();
    }

    @Override
    boolean tryBeginBatch() {
        return getPredicateCount() >= MIN_PREDICATE_COUNT && !operand.hasErrors();
    }

    @Override
    void computeSignatures(int firstRow, int count, long[] signatures) {
        Vector values = operand.read();
        if (signatureTable.length > 0 && !values.isWide()) {
            lookUpSignatures(values.getWords(), firstRow, count, signatures);
        } else {
            searchSignatures(values, firstRow, count, signatures);
        }
        clearMarkedRows(values, firstRow, count, signatures);
    }

    private long[] createSignatureTable() {
        long lowestKey = flippedBitsByKey.firstKey();
        long span = flippedBitsByKey.lastKey() - lowestKey;
        if (comparesDoubles || lowestKey == Long.MIN_VALUE || Long.compareUnsigned(span, MAX_TABLE_SPAN) >= 0) {
            return new long[0];
        }
        long[] table = new long[(int) span + 2];
        table[0] = lowestSignature;
        flippedBitsByKey.forEach((key, bits) -> table[(int) (key - lowestKey) + 1] = bits);
        for (int index = 1; index < table.length; index++) {
            table[index] ^= table[index - 1];
        }
        return table;
    }

    private void lookUpSignatures(long[] words, int firstRow, int count, long[] signatures) {
        long[] table = signatureTable;
        long firstKey = intervalStarts[1] - 1;
        long lastKey = firstKey + table.length - 1;
        for (int i = 0; i < count; i++) {
            signatures[i] = table[(int) (Math.clamp(words[firstRow + i], firstKey, lastKey) - firstKey)];
        }
    }

    private void searchSignatures(Vector values, int firstRow, int count, long[] signatures) {
        long[] words = values.getWords();
        long[] starts = intervalStarts;
        // All rows take one step of the search at a time, so that their loads overlap.
        Arrays.fill(signatures, 0);
        for (int step = starts.length / 2; step > 0; step /= 2) {
            for (int i = 0; i < count; i++) {
                long key = comparesDoubles ? WordFunctions.toOrderedWord(words[firstRow + i]) : words[firstRow + i];
                signatures[i] += step & (WordFunctions.isLess(key, starts[(int) signatures[i] + step]) - 1);
            }
        }
        for (int i = 0; values.isWide() && i < count; i++) {
            long high = values.getHighWord(firstRow + i);
            long outerInterval = (starts.length - 1) & ~(high >> 63);
            signatures[i] = high == words[firstRow + i] >> 63 ? signatures[i] : outerInterval;
        }
        for (int i = 0; i < count; i++) {
            signatures[i] = intervalSignatures[(int) signatures[i]];
        }
    }
}
