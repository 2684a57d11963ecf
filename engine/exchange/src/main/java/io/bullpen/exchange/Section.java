package io.bullpen.exchange;

/**
 * The range {@code [start, end)} of ordered rows, which share no tile with other rows.
 *
 * @param keyCount the number of distinct keys, or 1 if they were not counted
 */
record Section(int start, int end, int keyCount) {}
