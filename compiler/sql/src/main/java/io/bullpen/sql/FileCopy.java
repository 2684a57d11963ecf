package io.bullpen.sql;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The client command {@code \copy}: a COPY statement, and the local file that stands for its STDIN or STDOUT. */
public record FileCopy(String sql, String file, boolean loadsRows) {
    private static final Pattern SYNTAX = Pattern.compile(
            "(?iU)(?<source>\\(.*\\)(?=\\s+to\\s)|.+?)\\s+(?<direction>from|to)\\s+(?:'(?<quoted>(?:[^']|'')*)'|(?<plain>\\S+))(?<options>.*)");

    public static Optional<FileCopy> tryParse(String argument) {
        Matcher parts = SYNTAX.matcher(argument);
        if (!parts.matches()) {
            return Optional.empty();
        }
        String file = parts.group("quoted") == null
                ? parts.group("plain")
                : parts.group("quoted").replace("''", "'");
        boolean loadsRows = parts.group("direction").equalsIgnoreCase("from");
        String sql = String.join(
                " ", "COPY", parts.group("source"), loadsRows ? "FROM STDIN" : "TO STDOUT", parts.group("options"));
        return Optional.of(new FileCopy(sql, file, loadsRows));
    }
}
