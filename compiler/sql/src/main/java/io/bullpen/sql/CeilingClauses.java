package io.bullpen.sql;

import io.bullpen.plan.physical.Ceilings;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects the clauses of one statement that set or reset the ceilings of a user or role. */
final class CeilingClauses {
    private final SortedMap<String, Long> assigned = new TreeMap<>();
    private final Set<String> resetNames = new TreeSet<>();

    /** Reads {@code WITH (...)}, {@code SET (...)}, {@code RESET (...)} or {@code CONNECTION LIMIT}, if one is next. */
    boolean tryReadClause(TokenCursor cursor) {
        if (cursor.tryConsume("connection", "limit")) {
            assigned.put(Ceilings.CONNECTIONS, readConnectionLimit(cursor));
        } else if (cursor.tryConsume("reset")) {
            cursor.forEachElement(() -> resetNames.add(OptionList.readName(cursor, Ceilings.NAMES)));
        } else if (cursor.peekToken().matches("set")) {
            assignValues(OptionList.readSetClause(cursor, Ceilings.NAMES));
        } else if (cursor.peekToken().matches("with") && cursor.peekToken(1).matches("(")) {
            assignValues(new OptionList(cursor, Ceilings.NAMES));
        } else {
            return false;
        }
        return true;
    }

    Statement.CeilingChanges toChanges() {
        return new Statement.CeilingChanges(new Ceilings(assigned), resetNames);
    }

    /** As in PostgreSQL, -1 means no limit. */
    private static long readConnectionLimit(TokenCursor cursor) {
        if (cursor.tryConsume("-")) {
            cursor.readInteger("the number after the minus sign", 1, 1);
            return Ceilings.UNLIMITED;
        }
        return cursor.readInteger("the connection limit", 0, Integer.MAX_VALUE);
    }

    private void assignValues(OptionList options) {
        for (String name : Ceilings.NAMES) {
            Long value = switch (name) {
                case Ceilings.STATE -> QueryOptions.findStateLimit(options);
                case Ceilings.OUTPUT_RATE -> QueryOptions.findOutputLimit(options);
                default ->
                    QueryOptions.findLimit(
                            options, name, text -> text.matches("\\d{1,9}") ? Long.valueOf(text) : null, "a count");
            };
            if (value != null) {
                assigned.put(name, value);
            }
        }
    }
}
