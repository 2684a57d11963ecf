package io.bullpen.generator;

import java.util.Arrays;

/** A growable list of trades, with the columns that do not follow from the trade ID. */
final class TradeList {
    private static final int WORDS_PER_TRADE = 4;

    private long[] words = {};
    private int size;

    void addTrade(long tradeId, long timeNanos, long unscaledPrice, int symbol, int partition) {
        int index = size++ * WORDS_PER_TRADE;
        if (index == words.length) {
            words = Arrays.copyOf(words, Math.max(WORDS_PER_TRADE, index * 2));
        }
        words[index] = tradeId;
        words[index + 1] = timeNanos;
        words[index + 2] = unscaledPrice;
        words[index + 3] = ((long) partition << Integer.SIZE) | symbol;
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    long getTradeId(int index) {
        return words[index * WORDS_PER_TRADE];
    }

    long getTimeNanos(int index) {
        return words[index * WORDS_PER_TRADE + 1];
    }

    long getUnscaledPrice(int index) {
        return words[index * WORDS_PER_TRADE + 2];
    }

    int getSymbol(int index) {
        return (int) words[index * WORDS_PER_TRADE + 3];
    }

    int getPartition(int index) {
        return (int) (words[index * WORDS_PER_TRADE + 3] >>> Integer.SIZE);
    }
}
