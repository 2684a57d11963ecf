package io.bullpen.exchange;

/** The range {@code [start, end)} of ordered rows, which share no tile with other rows. */
record Section(int start, int end) {}
