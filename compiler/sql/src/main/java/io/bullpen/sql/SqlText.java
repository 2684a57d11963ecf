package io.bullpen.sql;

/**
 * A fragment of a script.
 *
 * @param offset the 0-based index of its first character in the script
 */
public record SqlText(String text, int offset) {
    /** Returns {@code text} as a whole script. */
    public static SqlText of(String text) {
        return new SqlText(text, 0);
    }
}
