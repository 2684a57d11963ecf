package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.Definition;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.lexer.Token;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.jspecify.annotations.Nullable;

/** Finds the views and functions of a statement, and tracks whose text is being bound. */
final class DefinitionExpander {
    /** Definitions that each use the next one twice expand exponentially. */
    private static final int MAX_EXPANSION_COUNT = 10_000;

    private static final int MAX_EXPANDED_LENGTH = 4 << 20;

    private final Map<String, Definition> definitions;
    private final Set<String> activeNames = new HashSet<>();
    private final RelationCheck relationCheck;
    private QuerySyntax syntax;
    private int expansionCount;
    private int expandedLength;

    /** {@code action} receives the relations that are named within {@code depth} definitions, and may refuse one. */
    record RelationCheck(int depth, Consumer<String> action) {
        static final RelationCheck NONE = new RelationCheck(0, _ -> {});
    }

    DefinitionExpander(QuerySyntax statementSyntax, Map<String, Definition> definitions, RelationCheck relationCheck) {
        this.definitions = definitions;
        this.relationCheck = relationCheck;
        syntax = statementSyntax;
    }

    /** Returns the text of the innermost definition that is being expanded, or else of the statement. */
    QuerySyntax getSyntax() {
        return syntax;
    }

    /** Returns the number of definitions that are being expanded. */
    int getDepth() {
        return activeNames.size();
    }

    boolean isExpanding() {
        return !activeNames.isEmpty();
    }

    @Nullable
    Definition findDefinition(SqlIdentifier name) {
        return SqlNodes.hasName(name, name.names.getLast()) ? definitions.get(name.names.getLast()) : null;
    }

    @Nullable
    Definition findFunction(SqlCall call) {
        return call.getOperator() instanceof SqlUnresolvedFunction operator
                ? findDefinition(operator.getNameAsId())
                : null;
    }

    /** Must precede the use of the table or view called {@code name}, so that no error reveals its columns. */
    void checkRelation(SqlNode use, String name) {
        if (activeNames.size() == relationCheck.depth()) {
            try {
                relationCheck.action().accept(name);
            } catch (QueryException error) {
                throw syntax.getToken(use.getParserPosition())
                        .createError(error.getState(), String.valueOf(error.getMessage()));
            }
        }
    }

    /** Applies {@code binder} to the text of {@code definition}. An error in that text gets the position of {@code use}. */
    <T> T expandDefinition(SqlNode use, Definition definition, Function<QuerySyntax, T> binder) {
        QuerySyntax outer = syntax;
        Token token = outer.getToken(use.getParserPosition());
        expandedLength += definition.sql().length();
        if (++expansionCount > MAX_EXPANSION_COUNT || expandedLength > MAX_EXPANDED_LENGTH) {
            throw token.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "query expands more than %d uses or %d characters of views and functions; simplify it"
                            .formatted(MAX_EXPANSION_COUNT, MAX_EXPANDED_LENGTH));
        }
        if (!activeNames.add(definition.name())) {
            throw token.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "\"%s\" depends on itself; remove the recursion".formatted(definition.name()));
        }
        try {
            syntax = new QuerySyntax(SqlText.of(definition.sql()));
            return binder.apply(syntax);
        } catch (QueryException error) {
            throw token.createError(error.getState(), "in \"%s\": %s".formatted(definition.name(), error.getMessage()));
        } finally {
            syntax = outer;
            activeNames.remove(definition.name());
        }
    }
}
