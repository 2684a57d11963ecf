package io.bullpen.data;

/** A named, typed column of a table or a result. */
public record Column(String name, SqlType type, boolean nullable) {}
