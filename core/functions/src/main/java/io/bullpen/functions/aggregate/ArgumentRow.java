package io.bullpen.functions.aggregate;

/** The one or two arguments of a row, as 128-bit words. A string is a code of its {@link ArgumentDomain}. */
public final class ArgumentRow {
    long high;
    long low;
    long secondHigh;
    long secondLow;

    public void setFirst(long highWord, long lowWord) {
        high = highWord;
        low = lowWord;
    }

    public void setSecond(long highWord, long lowWord) {
        secondHigh = highWord;
        secondLow = lowWord;
    }

    double getDouble() {
        return Double.longBitsToDouble(low);
    }

    double getSecondDouble() {
        return Double.longBitsToDouble(secondLow);
    }
}
