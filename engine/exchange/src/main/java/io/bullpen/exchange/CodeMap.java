package io.bullpen.exchange;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Maps the string codes of one sender and epoch to those of the receiver. It maps {@link StringEncoder#NO_STRING} to 0. */
final class CodeMap {
    /** Bounds the array of a receiver that knows few of the sender's strings. */
    private static final int MAX_SLOTS_PER_STRING = 16;

    private static final int ABSENT = -1;

    /** The receiver's code at the index of the sender's code plus 1. Frequent strings have low codes, so it serves most rows. */
    private int[] lowCodes = {0};

    private final Int2IntMap highCodes = new Int2IntOpenHashMap(0);
    private int size;

    int size() {
        return size;
    }

    /** Adds a string that is not yet in the map. */
    void putCode(int senderCode, int receiverCode) {
        size++;
        if (senderCode + 1 >= lowCodes.length && senderCode / MAX_SLOTS_PER_STRING <= size) {
            growLowCodes(Math.max(senderCode + 2, lowCodes.length + lowCodes.length / 2));
        }
        if (senderCode + 1 < lowCodes.length) {
            lowCodes[senderCode + 1] = receiverCode;
        } else {
            highCodes.put(senderCode, receiverCode);
        }
    }

    /** Replaces the sender's codes in {@code [start, end)} of {@code codes}. */
    void translateCodes(long[] codes, int start, int end) {
        int[] table = lowCodes;
        if (highCodes.isEmpty()) {
            for (int row = start; row < end; row++) {
                codes[row] = table[(int) codes[row] + 1];
            }
            return;
        }
        for (int row = start; row < end; row++) {
            int index = (int) codes[row] + 1;
            codes[row] = index < table.length ? table[index] : highCodes.get(index - 1);
        }
    }

    void replaceReceiverCodes(IntUnaryOperator replacement) {
        for (int index = 1; index < lowCodes.length; index++) {
            lowCodes[index] = lowCodes[index] == ABSENT ? ABSENT : replacement.applyAsInt(lowCodes[index]);
        }
        highCodes.int2IntEntrySet().forEach(entry -> entry.setValue(replacement.applyAsInt(entry.getIntValue())));
    }

    private void growLowCodes(int length) {
        int oldLength = lowCodes.length;
        lowCodes = Arrays.copyOf(lowCodes, length);
        Arrays.fill(lowCodes, oldLength, length, ABSENT);
        for (var entries = highCodes.int2IntEntrySet().iterator(); entries.hasNext(); ) {
            Int2IntMap.Entry entry = entries.next();
            if (entry.getIntKey() + 1 < length) {
                lowCodes[entry.getIntKey() + 1] = entry.getIntValue();
                entries.remove();
            }
        }
    }
}
