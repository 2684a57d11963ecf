package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements that read or change rows. Except for a row source, the first keyword is already consumed. */
final class DataStatementParser {
    private final TokenCursor cursor;

    DataStatementParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    boolean isAtRowSource() {
        return isAtQuery()
                || Stream.of("subscribe", "compare").anyMatch(cursor.peekToken()::matches)
                || (cursor.peekToken().matches("explain") && cursor.peekToken(1).matches("result"));
    }

    private boolean isAtQuery() {
        return Stream.of("select", "with", "(").anyMatch(cursor.peekToken()::matches);
    }

    /** Reads a SELECT, SUBSCRIBE, EXPLAIN RESULT or COMPARE QUERY. */
    Statement readRowSource() {
        if (cursor.tryConsume("explain", "result")) {
            cursor.expectTokens("of");
            String query = cursor.readIdentifier("a query name").value();
            cursor.expectTokens("where");
            return new Statement.ExplainResult(query, readFragment());
        }
        if (cursor.tryConsume("compare")) {
            cursor.expectTokens("query");
            String query = cursor.readIdentifier("a query name").value();
            cursor.expectTokens("with", "(");
            SqlText proposed = readQuery();
            cursor.expectTokens(")", "where");
            return new Statement.CompareQuery(query, proposed, readFragment());
        }
        return cursor.tryConsume("subscribe")
                ? new SubscribeParser(cursor, this).readSubscribe()
                : new Statement.Select(readQuery());
    }

    SqlText readQuery() {
        if (!isAtQuery()) {
            throw cursor.createSyntaxError("SELECT");
        }
        return readFragment();
    }

    Statement readCopy() {
        if (cursor.tryConsume("(")) {
            Statement source = readRowSource();
            cursor.expectTokens(")", "to", "stdout");
            return new CopyOptionsParser(cursor, false).readCopyOut(source);
        }
        int tableOffset = cursor.peekToken().start();
        String table = readTableName();
        List<String> columns = readColumnNames();
        if (cursor.tryConsume("from", "stdin")) {
            return new Statement.CopyIn(table, columns, new CopyOptionsParser(cursor, true).readOptions());
        }
        if (!cursor.tryConsume("to", "stdout")) {
            throw cursor.createSyntaxError("FROM STDIN or TO STDOUT; use \\copy for a file");
        }
        String selectList = columns.isEmpty()
                ? "*"
                : columns.stream().map(SqlScript::quoteIdentifier).collect(Collectors.joining(", "));
        String prefix = "SELECT " + selectList + " FROM ";
        // The offset aligns the table's name with its occurrence in the script.
        SqlText query = new SqlText(prefix + SqlScript.quoteIdentifier(table), tableOffset - prefix.length());
        return new CopyOptionsParser(cursor, false).readCopyOut(new Statement.Select(query));
    }

    Statement readInsert() {
        cursor.expectTokens("into");
        String table = readTableName();
        List<String> columns = readColumnNames();
        if (!cursor.tryConsume("values")) {
            throw cursor.createSyntaxError("VALUES; use CREATE QUERY name AS SELECT to publish a query's results");
        }
        List<List<SqlText>> rows = new ArrayList<>();
        do {
            rows.add(cursor.readList(() -> readFragment(",")));
        } while (cursor.tryConsume(","));
        return new Statement.Insert(
                table, columns, List.copyOf(rows), cursor.tryConsume("on", "conflict") ? readOnConflict() : null);
    }

    private Statement.OnConflict readOnConflict() {
        List<String> keyColumns = readColumnNames();
        cursor.expectTokens("do");
        if (cursor.tryConsume("nothing")) {
            return new Statement.OnConflict(keyColumns, Map.of(), null);
        }
        if (!cursor.tryConsume("update")) {
            throw cursor.createSyntaxError("NOTHING or UPDATE");
        }
        return new Statement.OnConflict(keyColumns, readAssignments(), readFilter());
    }

    Statement readUpdate() {
        return new Statement.Update(readTableName(), readAssignments(), readFilter());
    }

    private Map<String, SqlText> readAssignments() {
        cursor.expectTokens("set");
        Map<String, SqlText> assignments = new LinkedHashMap<>();
        do {
            String column = readNewColumnName(assignments.keySet());
            cursor.expectTokens("=");
            assignments.put(column, readFragment(",", "where"));
        } while (cursor.tryConsume(","));
        return Collections.unmodifiableMap(assignments);
    }

    Statement readDelete() {
        cursor.expectTokens("from");
        return new Statement.Delete(readTableName(), readFilter());
    }

    Statement readTruncate() {
        cursor.tryConsume("table");
        return new Statement.Truncate(readTableName());
    }

    String readTableName() {
        cursor.tryConsume("public", ".");
        return cursor.readIdentifier("a table name").value();
    }

    /** Reads balanced text, up to one of {@code terminators}, an unmatched parenthesis or the end. */
    SqlText readFragment(String... terminators) {
        Token first = cursor.peekToken();
        int depth = 0;
        while (!cursor.isAtEnd() && (depth > 0 || !isAtTerminator(terminators))) {
            Token token = cursor.readToken();
            if (token.matches("(")) {
                depth++;
            } else if (token.matches(")")) {
                depth--;
            }
        }
        if (cursor.peekToken().equals(first)) {
            throw cursor.createSyntaxError("an expression");
        }
        return new SqlText(cursor.getText(first, cursor.peekToken(-1)), first.start());
    }

    private boolean isAtTerminator(String... terminators) {
        Token next = cursor.peekToken();
        boolean isDistinctFrom = next.matches("from") && cursor.peekToken(-1).matches("distinct");
        boolean isWithTimeZone = next.matches("with") && cursor.peekToken(1).matches("time");
        return next.matches(")")
                || (!isDistinctFrom
                        && !isWithTimeZone
                        && Arrays.stream(terminators).anyMatch(next::matches));
    }

    private @Nullable SqlText readFilter() {
        return cursor.tryConsume("where") ? readFragment() : null;
    }

    List<String> readColumnNames() {
        Set<String> names = new LinkedHashSet<>();
        if (cursor.peekToken().matches("(")) {
            cursor.forEachElement(() -> names.add(readNewColumnName(names)));
        }
        return List.copyOf(names);
    }

    String readNewColumnName(Set<String> earlierNames) {
        Token name = cursor.readIdentifier("a column name");
        if (earlierNames.contains(name.value())) {
            throw name.createError(
                    SqlState.DUPLICATE_COLUMN, "column \"%s\" is repeated; name it once".formatted(name.value()));
        }
        return name.value();
    }
}
