package io.bullpen.runtime.window.aggregate;

/** The bit that is set once an accumulator has a value. It is {@code mask} in the group's word at {@code offset}. */
record PresenceBit(int offset, long mask) {}
