package io.bullpen.formats;

/** The integers from {@code minimum} to {@code maximum}, each of which becomes a valid word when it is multiplied by {@code factor}. */
record WordRange(long minimum, long maximum, long factor) {}
