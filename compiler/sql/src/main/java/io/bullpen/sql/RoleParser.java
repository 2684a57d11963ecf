package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Parses the statements about users, roles and their rights, after the keywords that identify each. */
record RoleParser(TokenCursor cursor, DataStatementParser data) {
    private static final List<String> RELATION_KINDS = List.of("table", "stream", "view", "query", "index");

    Statement readCreateUser() {
        Statement.AlterUser user = readAlterUser();
        String password = user.password();
        if (password == null) {
            throw cursor.createSyntaxError("PASSWORD");
        }
        return new Statement.CreateUser(
                user.name(), password, Objects.requireNonNullElse(user.administrator(), false), user.ceilings());
    }

    Statement.AlterUser readAlterUser() {
        String name = readName();
        CeilingClauses ceilings = new CeilingClauses();
        String password = null;
        Boolean administrator = null;
        skipWith();
        do {
            if (password == null && cursor.tryConsume("password")) {
                password = readPassword();
            } else if (administrator == null && cursor.tryConsume("superuser")) {
                administrator = true;
            } else if (administrator == null && cursor.tryConsume("nosuperuser")) {
                administrator = false;
            } else if (!ceilings.tryReadClause(cursor)) {
                throw cursor.peekToken()
                        .createError(
                                SqlState.SYNTAX_ERROR,
                                "syntax error; expected PASSWORD, SUPERUSER or NOSUPERUSER, with at most one password and one role, or ceilings");
            }
        } while (!cursor.isAtEnd());
        return new Statement.AlterUser(name, password, administrator, ceilings.toChanges());
    }

    Statement readCreateRole() {
        return new Statement.CreateRole(readName(), readRoleCeilings());
    }

    Statement readAlterRole() {
        Statement.AlterRole statement = new Statement.AlterRole(readName(), readRoleCeilings());
        if (statement.ceilings().isEmpty()) {
            throw cursor.createSyntaxError("SET ('name' = 'value'), RESET ('name') or CONNECTION LIMIT");
        }
        return statement;
    }

    Statement readGrant(boolean revokes) {
        Statement.Grant.Subject subject = Statement.Grant.Subject.ROLES;
        List<String> names;
        if (cursor.tryConsume("select", "on")
                || cursor.tryConsume("all", "on")
                || cursor.tryConsume("all", "privileges", "on")) {
            if (cursor.tryConsume("all", "tables")) {
                cursor.expectTokens("in", "schema", "public");
                subject = Statement.Grant.Subject.ALL_RELATIONS;
                names = List.of();
            } else {
                subject = Statement.Grant.Subject.RELATIONS;
                names = readNames(this::readRelationName);
            }
        } else {
            Token first = cursor.peekToken();
            names = readNames(this::readName);
            if (cursor.peekToken().matches("on") || cursor.peekToken().matches("(")) {
                throw first.createError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the only privilege is SELECT on a whole relation; for some rows or columns, grant it on a view");
            }
        }
        cursor.expectTokens(revokes ? "from" : "to");
        return new Statement.Grant(revokes, subject, names, readNames(this::readName));
    }

    /** All relations share one namespace, so the kind adds nothing. */
    private String readRelationName() {
        Token next = cursor.peekToken(1);
        if (RELATION_KINDS.stream().anyMatch(cursor.peekToken()::matches)
                && next.isIdentifier()
                && !next.matches("to")
                && !next.matches("from")) {
            cursor.readToken();
        }
        return data.readTableName();
    }

    private List<String> readNames(Supplier<String> reader) {
        Set<String> names = new LinkedHashSet<>();
        do {
            names.add(reader.get());
        } while (cursor.tryConsume(","));
        return List.copyOf(names);
    }

    private Statement.CeilingChanges readRoleCeilings() {
        CeilingClauses ceilings = new CeilingClauses();
        skipWith();
        while (!cursor.isAtEnd()) {
            if (!cursor.tryConsume("nologin") && !ceilings.tryReadClause(cursor)) {
                throw cursor.peekToken()
                        .createError(
                                SqlState.SYNTAX_ERROR,
                                "syntax error; a role has only ceilings, such as ('max-queries' = '10'); for a login, use CREATE USER and GRANT role TO user");
            }
        }
        return ceilings.toChanges();
    }

    private void skipWith() {
        if (!cursor.peekToken(1).matches("(")) {
            cursor.tryConsume("with");
        }
    }

    private String readName() {
        return cursor.readIdentifier("a name").value();
    }

    /** Unlike other syntax errors, those near a password do not quote the text. */
    private String readPassword() {
        Token password = cursor.readToken();
        if (password.kind() != Token.Kind.STRING || password.value().isEmpty()) {
            throw password.createError(
                    SqlState.SYNTAX_ERROR, "syntax error; expected a non-empty password in single quotes");
        }
        return password.value();
    }
}
