package io.bullpen.sql;

/**
 * The options of COPY, with PostgreSQL's defaults applied.
 *
 * @param csv true for the CSV format, false for PostgreSQL's text format
 * @param replace true if the loaded rows atomically replace all rows of the table
 */
public record CopyOptions(
        boolean csv, boolean header, char delimiter, char quote, char escape, String nullText, boolean replace) {}
