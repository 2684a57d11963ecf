package io.bullpen.session.system;

import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The definitions in {@code schema.sql}. */
final class SystemSchema {
    /** The name of {@code information_schema} in H2, which has a schema of that name itself. */
    static final String STANDARD_SCHEMA = "standard_schema";

    private static final List<Definition> DEFINITIONS = loadDefinitions();

    /** A statement that creates a table, a view or a function. {@code name} has no schema. */
    record Definition(String name, boolean isTable, String sql) {}

    private SystemSchema() {}

    static boolean isCatalogRelation(String name) {
        return name.startsWith("pg_")
                && DEFINITIONS.stream().anyMatch(definition -> definition.name().equals(name));
    }

    static boolean isEmptyTable(String name) {
        return !SystemRows.hasRows(name)
                && DEFINITIONS.stream()
                        .anyMatch(definition ->
                                definition.isTable() && definition.name().equals(name));
    }

    /** Returns the objects that {@code query} names, directly or through others, in the order of their creation. */
    static List<Definition> listRequiredDefinitions(String query) {
        Set<String> names = new HashSet<>(listIdentifiers(query));
        List<Definition> required = new ArrayList<>();
        for (Definition definition : DEFINITIONS.reversed()) {
            if (names.contains(definition.name())) {
                required.addFirst(definition);
                names.addAll(listIdentifiers(definition.sql()));
            }
        }
        return required;
    }

    static List<String> listIdentifiers(String sql) {
        return Stream.generate(new Lexer(sql, 0)::readToken)
                .takeWhile(token -> token.kind() != Token.Kind.END)
                .filter(Token::isIdentifier)
                .map(Token::value)
                .toList();
    }

    private static List<Definition> loadDefinitions() {
        try (InputStream input = Objects.requireNonNull(SystemSchema.class.getResourceAsStream("schema.sql"))) {
            return SqlScript.splitStatements(new String(input.readAllBytes(), StandardCharsets.UTF_8)).stream()
                    .map(SystemSchema::parseDefinition)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Definition parseDefinition(SqlText statement) {
        TokenCursor cursor = new TokenCursor(statement.text(), 0);
        cursor.expectTokens("create");
        boolean isTable = cursor.readToken().matches("table");
        cursor.tryConsume(STANDARD_SCHEMA, ".");
        return new Definition(cursor.readToken().value(), isTable, statement.text());
    }
}
