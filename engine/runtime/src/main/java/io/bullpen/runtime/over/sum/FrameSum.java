package io.bullpen.runtime.over.sum;

/** The number of integers in a frame, and their 128-bit sum. Unlike digits, it is independent of a {@link SumFormat}. */
public record FrameSum(int count, long high, long low) {}
