package io.bullpen.exchange;

/** A list of packed rows. */
@FunctionalInterface
interface WordSource {
    /**
     * Copies one {@link WordGroup} of the rows from {@code firstRow} on to {@code [start, end)} of its arrays. Bits beyond the
     * fields of a word are unspecified.
     */
    void readWords(WordGroup group, int firstRow, int start, int end);
}
