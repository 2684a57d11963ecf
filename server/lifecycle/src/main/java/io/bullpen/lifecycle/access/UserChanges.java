package io.bullpen.lifecycle.access;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.Rights;
import io.bullpen.catalog.UserEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.table.Definition;
import io.bullpen.security.Credentials;
import io.bullpen.security.ScramVerifier;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** {@code CREATE USER}, {@code ALTER USER} and {@code DROP USER}, as executed by {@code actor}. */
public record UserChanges(ChangeContext context, SessionUser actor) {
    public CompletableFuture<Catalog> createUser(Statement.CreateUser statement) {
        actor.checkAdministrator(context.catalog(), "create users");

        RoleChanges.checkNameIsFree(context.catalog(), statement.name());
        return recordUser(new UserEntry(
                statement.name(),
                createVerifier(statement.password()),
                statement.administrator(),
                Rights.NONE.withCeilings(statement.ceilings().applyTo(Ceilings.NONE))));
    }

    public CompletableFuture<Catalog> alterUser(Statement.AlterUser statement) {
        actor.checkAuthorization(context.catalog());
        if (!statement.name().equals(actor.name()) || statement.administrator() != null) {
            actor.checkAdministrator(context.catalog(), "change a role, or the password of another user");
        }
        if (!statement.ceilings().isEmpty()) {
            actor.checkAdministrator(context.catalog(), "change ceilings");
        }
        UserEntry user = requireUser(statement.name());
        String password = statement.password();
        return recordUser(new UserEntry(
                user.name(),
                password == null ? user.verifier() : createVerifier(password),
                Objects.requireNonNullElse(statement.administrator(), user.administrator()),
                user.rights()
                        .withCeilings(statement.ceilings().applyTo(user.rights().ceilings()))));
    }

    public CompletableFuture<Catalog> dropUser(Statement.Drop statement) {
        actor.checkAdministrator(context.catalog(), "drop users");
        if (statement.ifExists() && findUser(statement.name()).isEmpty()) {
            return context.skipDrop(statement);
        }
        checkOwnsNothing(requireUser(statement.name()));
        return context.withHistory(Action.DROP, ObjectKind.USER, statement.name(), "")
                .recordChanges(List.of(new CatalogChange.RemoveUser(statement.name())));
    }

    /** A later user with the same name would otherwise inherit the objects. */
    private void checkOwnsNothing(UserEntry user) {
        for (IndexEntry index : context.catalog().indexes().values()) {
            if (index.owner().equals(user.name())) {
                throw createOwnerError(user, ObjectKind.INDEX.formatName(index.name()));
            }
        }
        for (Definition definition :
                CatalogLookup.collectDefinitions(context.catalog()).values()) {
            if (definition.owner().equals(user.name())) {
                throw createOwnerError(user, CatalogLookup.formatName(context.catalog(), definition));
            }
        }
    }

    private static QueryException createOwnerError(UserEntry user, String object) {
        return new QueryException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "user \"%s\" owns %s; drop the user's objects first, or change the password instead"
                        .formatted(user.name(), object));
    }

    private CompletableFuture<Catalog> recordUser(UserEntry user) {
        RoleChanges.reportMissingCredentials(context, actor);
        actor.acceptVerifier(user);
        Action action = findUser(user.name()).isPresent() ? Action.ALTER : Action.CREATE;
        String ceilings = RoleChanges.formatCeilings(user.rights().ceilings());
        return context.withHistory(
                        action,
                        ObjectKind.USER,
                        user.name(),
                        (user.administrator() ? "administrator" : "analyst")
                                + (ceilings.isEmpty() ? "" : ", " + ceilings))
                .recordChanges(List.of(user));
    }

    private UserEntry requireUser(String name) {
        return findUser(name)
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist; see SHOW USERS".formatted(name)));
    }

    private Optional<UserEntry> findUser(String name) {
        if (name.equals(Credentials.ADMINISTRATOR)) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "user \"%s\" is built in; its password is set in the credentials directory".formatted(name));
        }
        return context.catalog().findUser(name);
    }

    private static String createVerifier(String password) {
        return ScramVerifier.encodePassword(password);
    }
}
