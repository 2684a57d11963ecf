package io.bullpen.exchange;

/** A list of packed rows. */
@FunctionalInterface
interface WordSource {
    /** Copies one word of each row from {@code firstRow} on to {@code [start, end)} of {@code target}. Bits beyond its fields are unspecified. */
    void readWords(int wordIndex, int firstRow, long[] target, int start, int end);
}
