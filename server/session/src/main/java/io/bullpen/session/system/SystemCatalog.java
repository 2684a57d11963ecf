package io.bullpen.session.system;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.Definition;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Answers the queries of system tables for all sessions of a coordinator. */
public final class SystemCatalog {
    private static final Set<String> SCHEMAS = Set.of("pg_catalog", "information_schema");
    private static final Pattern SYSTEM_FUNCTION = Pattern.compile("(pg_|current_|to_reg)\\w+|version|format_type");

    private SystemCatalog() {}

    /** Returns true if {@code sql} reads a system table, or reads no table and calls a system function. */
    public static boolean isSystemQuery(SqlText sql, Catalog catalog) {
        TokenCursor cursor = new TokenCursor(sql.text(), sql.offset());
        boolean readsTable = false;
        boolean callsFunction = false;
        while (!cursor.isAtEnd()) {
            Token token = cursor.readToken();
            if (token.matches("from") || token.matches("join")) {
                if (isAtSystemTable(cursor, catalog)) {
                    return true;
                }
                readsTable = true;
            } else if (token.kind() == Token.Kind.WORD) {
                callsFunction |= ExpressionRewriter.NILADIC_FUNCTIONS.contains(token.value())
                        || (cursor.peekToken().matches("(")
                                && SYSTEM_FUNCTION.matcher(token.value()).matches());
            }
        }
        return callsFunction && !readsTable;
    }

    /** A user's table, view or query hides a system table of the same unqualified name. */
    private static boolean isAtSystemTable(TokenCursor cursor, Catalog catalog) {
        String name = cursor.peekToken().value();
        if (cursor.peekToken(1).matches(".")) {
            return SCHEMAS.contains(name);
        }
        return cursor.peekToken().isIdentifier()
                && SystemSchema.isCatalogRelation(name)
                && CatalogLookup.findTable(catalog, name).isEmpty()
                && !(CatalogLookup.collectDefinitions(catalog).get(name) instanceof Definition.View);
    }

    public static List<Column> describeColumns(SqlText sql, SessionContext context) {
        try {
            return SystemEvaluator.evaluateQuery(new SystemDatabase.Request(rewriteQuery(sql), context.user(), null))
                    .columns()
                    .stream()
                    .map(SystemDatabase.ResultColumn::toColumn)
                    .toList();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new QueryException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        }
    }

    public static List<List<@Nullable Object>> readRows(SqlText sql, SessionContext context)
            throws InterruptedException {
        String query = rewriteQuery(sql);
        SystemRows rows = new SystemRows(context);
        Map<String, List<List<?>>> rowsByTable = new HashMap<>();
        SystemSchema.listRequiredDefinitions(query)
                .forEach(definition -> rowsByTable.put(definition.name(), rows.listRows(definition.name())));
        return SystemEvaluator.evaluateQuery(new SystemDatabase.Request(query, context.user(), rowsByTable))
                .rows();
    }

    private static String rewriteQuery(SqlText sql) {
        return SelectRewriter.rewriteQuery(SyntaxNode.parseNodes(sql));
    }
}
