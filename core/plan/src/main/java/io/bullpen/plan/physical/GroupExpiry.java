package io.bullpen.plan.physical;

/** A group has no result after the time in its key at {@code keyIndex} plus {@code delayNanos}, so that its state can then be freed. */
public record GroupExpiry(int keyIndex, long delayNanos) {}
