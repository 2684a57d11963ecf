package io.bullpen.data;

/** A named, typed column of a table or a result. */
public record Column(
        @Stored("name") String name,
        @Stored("type") SqlType type,
        @Stored("nullable") boolean nullable) {}
