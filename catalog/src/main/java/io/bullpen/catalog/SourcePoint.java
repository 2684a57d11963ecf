package io.bullpen.catalog;

/** The statement that the watermark of {@code partition} is at least {@code watermarkNanos} before {@code offset}. */
public record SourcePoint(int partition, long offset, long watermarkNanos) {}
