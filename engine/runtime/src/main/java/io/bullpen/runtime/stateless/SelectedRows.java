package io.bullpen.runtime.stateless;

/** The first {@code count} elements of {@code rows} are ascending row indexes. */
public record SelectedRows(int[] rows, int count) {}
