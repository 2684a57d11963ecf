package io.bullpen.sql;

import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Parses SET and RESET after their first keyword, and the modes of a transaction. */
final class SettingParser {
    private final TokenCursor cursor;

    SettingParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement readSet() {
        if (cursor.tryConsume("session", "characteristics", "as", "transaction")) {
            return new Statement.SetTransaction(readTransactionModes(false));
        }
        boolean local = !cursor.tryConsume("session") && cursor.tryConsume("local");
        if (cursor.tryConsume("transaction")) {
            return new Statement.SetTransaction(readTransactionModes(true));
        }
        String name = readParameterName();
        if (!cursor.tryConsume("=")) {
            cursor.tryConsume("to");
        }
        return new Statement.SetParameter(name, cursor.tryConsume("default") ? null : readValues(), local);
    }

    Statement readReset() {
        return new Statement.SetParameter(readParameterName(), null, false);
    }

    /** Reads one or more modes: those of the current transaction if {@code local}, or else the session's defaults. */
    List<Statement.SetParameter> readTransactionModes(boolean local) {
        String prefix = local ? "transaction_" : "default_transaction_";
        List<Statement.SetParameter> modes = new ArrayList<>();
        do {
            if (cursor.tryConsume("isolation", "level")) {
                modes.add(new Statement.SetParameter(prefix + "isolation", readIsolationLevel(), local));
            } else if (cursor.tryConsume("read", "only")) {
                modes.add(new Statement.SetParameter(prefix + "read_only", "on", local));
            } else if (cursor.tryConsume("read", "write")) {
                modes.add(new Statement.SetParameter(prefix + "read_only", "off", local));
            } else if (!cursor.tryConsume("deferrable") && !cursor.tryConsume("not", "deferrable")) {
                // DEFERRABLE is defined to affect only SERIALIZABLE transactions, which sessions refuse.
                throw cursor.createSyntaxError("ISOLATION LEVEL, READ ONLY or READ WRITE");
            }
        } while (cursor.tryConsume(",") || !cursor.isAtEnd());
        return List.copyOf(modes);
    }

    private String readIsolationLevel() {
        for (String level : List.of("read committed", "read uncommitted", "repeatable read", "serializable")) {
            if (cursor.tryConsume(level.split(" ", -1))) {
                return level;
            }
        }
        throw cursor.createSyntaxError("READ COMMITTED");
    }

    private String readParameterName() {
        if (cursor.tryConsume("time", "zone")) {
            return "timezone";
        } else if (cursor.tryConsume("names")) {
            return "client_encoding";
        } else if (cursor.tryConsume("schema")) {
            return "search_path";
        }
        StringJoiner name = new StringJoiner(".");
        do {
            name.add(cursor.readIdentifier("a parameter name").value().toLowerCase(Locale.ROOT));
        } while (cursor.tryConsume("."));
        return name.toString();
    }

    /** Reads comma-separated strings, names and numbers, and returns them without quotes. */
    private String readValues() {
        StringJoiner values = new StringJoiner(", ");
        do {
            String sign = cursor.tryConsume("-") ? "-" : "";
            if (cursor.isAtEnd() || cursor.peekToken().kind() == Token.Kind.SYMBOL) {
                throw cursor.createSyntaxError("a value");
            }
            values.add(sign + cursor.readToken().value());
        } while (cursor.tryConsume(","));
        return values.toString();
    }
}
