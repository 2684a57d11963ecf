package io.bullpen.sql;

import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses one statement by recursive descent. Embedded queries and expressions are only delimited here. */
public final class StatementParser {
    private static final String STATEMENT_KEYWORDS = "SELECT, CREATE, DROP, ALTER, SHOW, DESCRIBE, EXPLAIN, ANALYZE,"
            + " COMPARE, SUBSCRIBE, COPY, GRANT, REVOKE, INSERT, UPDATE, DELETE or TRUNCATE";

    private final TokenCursor cursor;
    private final DefinitionParser definitions;
    private final DataStatementParser data;
    private final SettingParser settings;

    private StatementParser(TokenCursor cursor) {
        this.cursor = cursor;
        this.data = new DataStatementParser(cursor);
        this.definitions = new DefinitionParser(cursor, data);
        this.settings = new SettingParser(cursor);
    }

    /** Parses {@code text}, which may end with a semicolon. */
    public static Statement parseStatement(SqlText text) {
        // APPLY carries whole files. The limit applies to each statement in them.
        TokenCursor cursor = new Lexer(text.text(), 0).readToken().matches("apply")
                ? new TokenCursor(text.text(), text.offset(), Integer.MAX_VALUE)
                : new TokenCursor(text.text(), text.offset());
        Statement statement = new StatementParser(cursor).readStatement();
        if (!cursor.isAtEnd()) {
            throw cursor.createSyntaxError("the end of the statement");
        }
        return statement;
    }

    private Statement readStatement() {
        if (data.isAtRowSource()) {
            return data.readRowSource();
        }
        Token keyword = cursor.readToken(Token.Kind.WORD, STATEMENT_KEYWORDS);
        return switch (keyword.value()) {
            case "create" -> definitions.readCreate();
            case "drop" -> definitions.readDrop();
            case "alter" -> definitions.readAlter();
            case "describe", "desc" -> definitions.readDescribe();
            case "explain" -> definitions.readExplain();
            case "grant", "revoke" -> new RoleParser(cursor, data).readGrant(keyword.matches("revoke"));
            case "apply" -> readApply();
            case "analyze" -> readAnalyze();
            case "show" -> readShow();
            case "copy" -> data.readCopy();
            case "insert" -> data.readInsert();
            case "update" -> data.readUpdate();
            case "delete" -> data.readDelete();
            case "truncate" -> data.readTruncate();
            case "set" -> settings.readSet();
            case "reset" -> settings.readReset();
            case "begin" -> readBegin();
            case "start" -> {
                cursor.expectTokens("transaction");
                yield readBegin();
            }
            case "commit", "end" -> {
                skipWords("work", "transaction");
                yield new Statement.Commit();
            }
            case "rollback", "abort" -> readRollback();
            case "savepoint" -> readSavepoint(Statement.Savepoint.Action.DEFINE);
            case "release" -> readSavepoint(Statement.Savepoint.Action.RELEASE);
            case "unlisten" -> readUnlisten();
            case "declare" -> readDeclare();
            case "fetch" -> readFetch();
            case "close" -> new Statement.CloseCursor(readNameOrAll());
            case "deallocate" -> {
                cursor.tryConsume("prepare");
                yield new Statement.Deallocate(readNameOrAll());
            }
            default -> throw cursor.createSyntaxError(keyword, "expected " + STATEMENT_KEYWORDS);
        };
    }

    private Statement readApply() {
        boolean dryRun = cursor.tryConsume("dry", "run");
        boolean prune = cursor.tryConsume("prune");
        SortedMap<String, String> files = new TreeMap<>();
        cursor.forEachElement(() -> {
            Token path = cursor.readToken(Token.Kind.STRING, "the path of a file");
            cursor.expectTokens("=");
            if (files.put(
                            path.value(),
                            cursor.readToken(Token.Kind.STRING, "the text of the file")
                                    .value())
                    != null) {
                throw cursor.createSyntaxError(path, "list each file once");
            }
        });
        return new Statement.Apply(files, dryRun, prune);
    }

    private Statement readAnalyze() {
        cursor.tryConsume("table");
        return new Statement.Analyze(cursor.isAtEnd() ? null : data.readTableName());
    }

    private Statement readShow() {
        StringJoiner subject = new StringJoiner(" ");
        do {
            subject.add(cursor.readIdentifier("TABLES, QUERIES, WORKERS, WATERMARKS or a parameter")
                    .value());
        } while (cursor.peekToken().isIdentifier());
        return new Statement.Show(subject.toString().toLowerCase(Locale.ROOT));
    }

    private Statement readBegin() {
        skipWords("work", "transaction");
        return new Statement.Begin(cursor.isAtEnd() ? List.of() : settings.readTransactionModes(true));
    }

    private Statement readRollback() {
        skipWords("work", "transaction");
        return cursor.tryConsume("to") ? readSavepoint(Statement.Savepoint.Action.ROLLBACK) : new Statement.Rollback();
    }

    private Statement readSavepoint(Statement.Savepoint.Action action) {
        cursor.tryConsume("savepoint");
        return new Statement.Savepoint(
                action, cursor.readIdentifier("a savepoint name").value());
    }

    private Statement readUnlisten() {
        if (!cursor.tryConsume("*")) {
            cursor.readIdentifier("a channel name or *");
        }
        return new Statement.Unlisten();
    }

    private Statement readDeclare() {
        String name = cursor.readIdentifier("a cursor name").value();
        cursor.tryConsume("no", "scroll");
        cursor.expectTokens("cursor");
        boolean hold = cursor.tryConsume("with", "hold");
        cursor.tryConsume("without", "hold");
        cursor.expectTokens("for");
        return new Statement.DeclareCursor(name, data.readRowSource(), hold);
    }

    private Statement readFetch() {
        skipWords("forward", "next");
        long rowCount = 1;
        if (cursor.tryConsume("all")) {
            rowCount = Long.MAX_VALUE;
        } else if (cursor.peekToken().kind() == Token.Kind.NUMBER) {
            rowCount = cursor.readInteger("the row count", 0, Integer.MAX_VALUE);
        }
        skipWords("from", "in");
        return new Statement.Fetch(cursor.readIdentifier("a cursor name").value(), rowCount);
    }

    private @Nullable String readNameOrAll() {
        return cursor.tryConsume("all")
                ? null
                : cursor.readIdentifier("a name or ALL").value();
    }

    /** Skips optional words that do not change the meaning of a statement. */
    private void skipWords(String... words) {
        while (Arrays.stream(words).anyMatch(cursor.peekToken()::matches)) {
            cursor.readToken();
        }
    }
}
