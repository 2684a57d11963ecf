package io.bullpen.sql;

import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.Statement.OnExisting;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses the statements that define or inspect named objects, after their first keyword. */
final class DefinitionParser {
    /** Names become part of topic names. A dot is excluded because Kafka lets it collide with an underscore. */
    private static final Pattern OBJECT_NAME = Pattern.compile("[a-zA-Z0-9_-]{1,128}");

    private final TokenCursor cursor;
    private final DataStatementParser data;

    DefinitionParser(TokenCursor cursor, DataStatementParser data) {
        this.cursor = cursor;
        this.data = data;
    }

    Statement readCreate() {
        boolean orReplace = cursor.tryConsume("or", "replace");
        if (cursor.tryConsume("view")) {
            return readCreateView(orReplace);
        }
        if (cursor.tryConsume("function")) {
            return readCreateFunction(orReplace);
        }
        if (orReplace || cursor.peekToken().matches("query")) {
            return readCreateQuery(orReplace);
        }
        if (cursor.tryConsume("index")) {
            return readCreateIndex();
        }
        return switch (readObjectKind()) {
            case USER -> new RoleParser(cursor, data).readCreateUser();
            case ROLE -> new RoleParser(cursor, data).readCreateRole();
            default -> {
                boolean ifNotExists = cursor.tryConsume("if", "not", "exists");
                yield new TableParser(cursor, readNewName()).readTable(ifNotExists);
            }
        };
    }

    private Statement readCreateIndex() {
        boolean ifNotExists = cursor.tryConsume("if", "not", "exists");
        if (cursor.peekToken().matches("on")) {
            throw cursor.createSyntaxError("the name of the index, by which SELECT reads it");
        }
        String name = readNewName().value();
        cursor.expectTokens("on");
        String query = data.readTableName();
        List<String> columns = data.readColumnNames();
        if (columns.isEmpty()) {
            throw cursor.createSyntaxError("the key columns in parentheses");
        }
        return new Statement.CreateIndex(name, query, columns, ifNotExists);
    }

    private OnExisting readOnExisting(boolean orReplace) {
        if (orReplace) {
            return OnExisting.REPLACE;
        }
        return cursor.tryConsume("if", "not", "exists") ? OnExisting.SKIP : OnExisting.FAIL;
    }

    private Statement readCreateView(boolean orReplace) {
        OnExisting onExisting = readOnExisting(orReplace);
        String name = readNewName().value();
        List<String> columnNames = data.readColumnNames();
        cursor.expectTokens("as");
        return new Statement.CreateView(name, columnNames, data.readQuery(), onExisting);
    }

    private Statement readCreateFunction(boolean orReplace) {
        OnExisting onExisting = readOnExisting(orReplace);
        String name = readNewName().value();
        Map<String, Column> parameters = new LinkedHashMap<>();
        if (!cursor.tryConsume("(", ")")) {
            cursor.forEachElement(() -> {
                String parameter = data.readNewColumnName(parameters.keySet());
                parameters.put(parameter, new Column(parameter, TypeParser.readType(cursor), true));
            });
        }
        SqlType resultType = cursor.tryConsume("returns") ? TypeParser.readType(cursor) : null;
        List<Column> columns = List.copyOf(parameters.values());
        while (!cursor.tryConsume("return")) {
            if (cursor.peekToken().matches("language") && cursor.peekToken(1).matches("java")) {
                if (resultType == null) {
                    throw cursor.createSyntaxError("RETURNS and a type before LANGUAGE JAVA");
                }
                cursor.expectTokens("language", "java");
                JavaBody body = JavaBody.readClause(cursor, columns, resultType);
                return new Statement.CreateFunction(
                        name, columns, resultType, SqlText.of(body.formatClause()), body, onExisting);
            }
            if (!cursor.tryConsume("language", "sql")
                    && !cursor.tryConsume("immutable")
                    && !cursor.tryConsume("deterministic")) {
                throw cursor.createSyntaxError("RETURN and an expression");
            }
        }
        return new Statement.CreateFunction(name, columns, resultType, data.readFragment(), null, onExisting);
    }

    private Statement.CreateQuery readCreateQuery(boolean orReplace) {
        cursor.expectTokens("query");
        OnExisting onExisting = readOnExisting(orReplace);
        String name = readNewName().value();
        QueryOptions options = QueryOptions.readOptions(cursor);
        cursor.expectTokens("as");
        return new Statement.CreateQuery(name, options, data.readQuery(), onExisting);
    }

    Statement readDrop() {
        ObjectKind kind = readObjectKind();
        boolean ifExists = cursor.tryConsume("if", "exists");
        return new Statement.Drop(
                kind,
                readName(),
                ifExists,
                (kind == ObjectKind.TABLE || kind == ObjectKind.QUERY) && cursor.tryConsume("purge"));
    }

    Statement readAlter() {
        return switch (readObjectKind()) {
            case TABLE -> readAlterTable(data.readTableName());
            case USER -> new RoleParser(cursor, data).readAlterUser();
            case ROLE -> new RoleParser(cursor, data).readAlterRole();
            case INDEX -> throw cursor.createSyntaxError(cursor.peekToken(-1), "drop the index and create it again");
            case VIEW, FUNCTION -> throw cursor.createSyntaxError(cursor.peekToken(-1), "use CREATE OR REPLACE");
            case QUERY -> {
                String name = readName();
                cursor.expectTokens("resume");
                yield new Statement.ResumeQuery(name, QueryOptions.readResumeOptions(cursor));
            }
        };
    }

    private Statement readAlterTable(String table) {
        if (cursor.tryConsume("add")) {
            cursor.tryConsume("column");
            boolean ifNotExists = cursor.tryConsume("if", "not", "exists");
            return new Statement.AddColumn(table, new ColumnParser(cursor).readColumn(), ifNotExists);
        }
        if (cursor.tryConsume("resume")) {
            cursor.expectTokens("after", "gap");
            return new Statement.ResumeAfterGap(table);
        }
        return cursor.peekToken().matches("set")
                ? new Statement.SetTableOptions(table, StreamDefinition.readChangedOptions(cursor))
                : readAdvanceWatermark(table);
    }

    private Statement readAdvanceWatermark(String table) {
        if (!cursor.tryConsume("advance")) {
            throw cursor.createSyntaxError("ADD COLUMN, RESUME AFTER GAP, ADVANCE WATERMARK or SET");
        }
        cursor.expectTokens("watermark", "to");
        cursor.tryConsume("timestamp");
        long timeNanos =
                Timestamps.parseTimestamp(cursor.readToken(Token.Kind.STRING, "TIMESTAMP '2027-01-08 21:00:00'"));
        Integer partition =
                cursor.tryConsume("partition") ? cursor.readInteger("the partition", 0, Integer.MAX_VALUE) : null;
        return new Statement.AdvanceWatermark(table, timeNanos, partition, cursor.tryConsume("force"));
    }

    Statement readDescribe() {
        ObjectKind kind = cursor.peekToken(1).isIdentifier() ? readObjectKind() : null;
        return new Statement.Describe(kind, data.readTableName());
    }

    Statement readExplain() {
        boolean analyze = cursor.tryConsume("analyze");
        if (cursor.tryConsume("query")) {
            return new Statement.ExplainQuery(readName(), analyze);
        }
        if (analyze) {
            throw cursor.peekToken()
                    .createError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "EXPLAIN ANALYZE reports on a running query; create it, then use EXPLAIN ANALYZE QUERY name");
        }
        if (cursor.tryConsume("create")) {
            Statement.CreateQuery create = readCreateQuery(cursor.tryConsume("or", "replace"));
            return new Statement.Explain(create.options(), create.query());
        }
        cursor.tryConsume("plan", "for");
        return new Statement.Explain(QueryOptions.DEFAULT, data.readQuery());
    }

    private ObjectKind readObjectKind() {
        for (ObjectKind kind : ObjectKind.values()) {
            if (cursor.tryConsume(kind.name().toLowerCase(Locale.ROOT))) {
                return kind;
            }
        }
        throw cursor.createSyntaxError("TABLE, QUERY, VIEW, FUNCTION, INDEX, USER or ROLE");
    }

    private String readName() {
        return cursor.readIdentifier("a name").value();
    }

    private Token readNewName() {
        Token name = cursor.readIdentifier("a name");
        if (!OBJECT_NAME.matcher(name.value()).matches()) {
            throw name.createError(
                    SqlState.SYNTAX_ERROR,
                    "name \"%s\" cannot be part of a topic name; use at most 128 ASCII letters, digits, _ and -"
                            .formatted(name.value()));
        }
        return name;
    }
}
