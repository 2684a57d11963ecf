package io.bullpen.sql.lexer;

import java.util.Set;

/** The words that a query must quote to use them as names. */
public final class ReservedWords {
    private static final Set<String> WORDS = Set.of("""
            all, and, as, asc, between, by, case, cross, desc, distinct, else, end, escape, except, exists, false,
            following, from, full, group, having, ilike, in, inner, intersect, is, join, lateral, left, like, limit,
            natural, not, null, offset, on, or, order, outer, over, preceding, qualify, right, select, table, then,
            true, union, unknown, using, values, when, where, window, with""".split(",\\s+", -1));

    private ReservedWords() {}

    /** {@code word} is in lower case. */
    public static boolean contains(String word) {
        return WORDS.contains(word);
    }
}
