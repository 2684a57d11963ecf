package io.bullpen.runtime.window.aggregate;

/**
 * An accumulator's method {@code void (long[] state, int index, long...)} that adds one present row.
 *
 * @param offset {@code index} minus the start of the group
 * @param wordCount the number of trailing parameters, which take the row's words of the leading input vectors
 */
record WordUpdate(Class<? extends Accumulator> owner, String methodName, int offset, int wordCount) {}
