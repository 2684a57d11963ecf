package io.bullpen.lifecycle.access;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.Rights;
import io.bullpen.catalog.RoleEntry;
import io.bullpen.catalog.UserEntry;
import io.bullpen.catalog.UserRights;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.security.Credentials;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** {@code CREATE}, {@code ALTER} and {@code DROP ROLE}, {@code GRANT} and {@code REVOKE}, as executed by {@code actor}. */
public record RoleChanges(ChangeContext context, SessionUser actor) {
    /** Every node holds the whole catalog in memory. */
    private static final int MAX_ROLE_COUNT = 10_000;

    public CompletableFuture<Catalog> createRole(Statement.CreateRole statement) {
        actor.checkAdministrator(context.catalog(), "create roles");
        checkNameIsFree(context.catalog(), statement.name());
        if (context.catalog().roles().size() >= MAX_ROLE_COUNT) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog holds at most %d roles; drop unused ones".formatted(MAX_ROLE_COUNT));
        }
        Ceilings ceilings = statement.ceilings().applyTo(Ceilings.NONE);
        return recordChanges(
                context.withHistory(Action.CREATE, ObjectKind.ROLE, statement.name(), formatCeilings(ceilings)),
                List.of(new RoleEntry(statement.name(), Rights.NONE.withCeilings(ceilings))));
    }

    public CompletableFuture<Catalog> alterRole(Statement.AlterRole statement) {
        actor.checkAdministrator(context.catalog(), "change ceilings");
        Rights rights = requireRights(statement.name());
        Ceilings ceilings = statement.ceilings().applyTo(rights.ceilings());
        return recordChanges(
                context.withHistory(
                        Action.ALTER, getKind(statement.name()), statement.name(), formatCeilings(ceilings)),
                List.of(replaceRights(statement.name(), rights.withCeilings(ceilings))));
    }

    public CompletableFuture<Catalog> dropRole(Statement.Drop statement) {
        actor.checkAdministrator(context.catalog(), "drop roles");
        if (RoleEntry.BUILT_IN_NAMES.contains(statement.name())) {
            throw createBuiltInError(statement.name());
        }
        if (statement.ifExists()
                && !context.catalog().roles().containsKey(statement.name())
                && getKind(statement.name()) == ObjectKind.ROLE) {
            return context.skipDrop(statement);
        }
        checkRoleExists(statement.name());
        return context.withHistory(Action.DROP, ObjectKind.ROLE, statement.name(), "")
                .recordChanges(List.of(new CatalogChange.RemoveRole(statement.name())));
    }

    public CompletableFuture<Catalog> changeGrants(Statement.Grant statement) {
        boolean isMembership = statement.subject() == Statement.Grant.Subject.ROLES;
        UnaryOperator<Rights> change = isMembership ? planMembership(statement) : planSelect(statement);
        String names = statement.names().isEmpty() ? "ALL TABLES" : String.join(", ", statement.names());
        String detail = (statement.revokes() ? "REVOKE " : "GRANT ") + (isMembership ? "" : "SELECT ON ") + names;
        ChangeContext recording = context;
        List<CatalogChange> changes = new ArrayList<>();
        for (String grantee : statement.grantees()) {
            Rights old = requireRights(grantee);
            Rights changed = change.apply(old);
            if (!changed.equals(old)) {
                changes.add(replaceRights(grantee, changed));
                recording = recording.withHistory(Action.ALTER, getKind(grantee), grantee, detail);
            }
        }
        return recordChanges(recording, changes).thenApply(catalog -> {
            reportIneffectiveChanges(statement, catalog);
            return catalog;
        });
    }

    /** Formats {@code ceilings} as the options that would set them. */
    public static String formatCeilings(Ceilings ceilings) {
        return ceilings.values().entrySet().stream()
                .map(ceiling ->
                        "'%s' = '%s'".formatted(ceiling.getKey(), formatCeiling(ceiling.getKey(), ceiling.getValue())))
                .collect(Collectors.joining(", "));
    }

    static String formatCeiling(String name, long value) {
        if (value == Ceilings.UNLIMITED) {
            return "unlimited";
        }
        return name.equals(Ceilings.STATE) ? QueryOptions.formatSize(value) : Long.toString(value);
    }

    static void checkNameIsFree(Catalog catalog, String name) {
        if (name.equals(Credentials.ADMINISTRATOR) || RoleEntry.BUILT_IN_NAMES.contains(name)) {
            throw createBuiltInError(name);
        }
        boolean isUser = catalog.users().containsKey(name);
        if (isUser || catalog.roles().containsKey(name)) {
            ObjectKind kind = isUser ? ObjectKind.USER : ObjectKind.ROLE;
            throw new QueryException(
                    SqlState.DUPLICATE_OBJECT,
                    "%s already exists; use ALTER %s, or choose another name".formatted(kind.formatName(name), kind));
        }
    }

    static void reportMissingCredentials(ChangeContext context, SessionUser actor) {
        if (!actor.authenticated()) {
            context.notices().accept("passwords and roles apply only once the nodes run with --credentials");
        }
    }

    private UnaryOperator<Rights> planMembership(Statement.Grant statement) {
        actor.checkAdministrator(context.catalog(), "grant and revoke roles");
        if (statement.names().contains(RoleEntry.PUBLIC)) {
            throw new QueryException(
                    SqlState.INVALID_GRANT_OPERATION, "every user is a member of PUBLIC; name another role");
        }
        statement.names().forEach(this::checkRoleExists);
        if (statement.revokes()) {
            return rights -> rights.removeRoles(statement.names());
        }
        Map<String, Rights> reachable = new HashMap<>();
        UserRights.collectRoles(context.catalog(), statement.names(), reachable);
        for (String grantee : statement.grantees()) {
            if (reachable.containsKey(grantee) && getKind(grantee) == ObjectKind.ROLE) {
                throw new QueryException(
                        SqlState.INVALID_GRANT_OPERATION, "role \"%s\" would be a member of itself".formatted(grantee));
            }
        }
        return rights -> rights.addRoles(statement.names());
    }

    private UnaryOperator<Rights> planSelect(Statement.Grant statement) {
        Catalog catalog = context.catalog();
        Map<String, ReadAccess.Relation> relations = ReadAccess.collectRelations(catalog);
        if (statement.subject() == Statement.Grant.Subject.ALL_RELATIONS) {
            actor.checkAdministrator(catalog, "grant and revoke SELECT on all tables");
        }
        for (String name : statement.names()) {
            ReadAccess.Relation relation = relations.get(name);
            if (relation == null) {
                throw new QueryException(
                        SqlState.UNDEFINED_TABLE, "no table, view, query or index is called \"%s\"".formatted(name));
            }
            if (!actor.name().equals(relation.owner())) {
                actor.checkAdministrator(
                        catalog, "grant and revoke SELECT on " + relation.kind().formatName(name));
            }
        }
        Set<String> names = statement.names().isEmpty() ? relations.keySet() : Set.copyOf(statement.names());
        if (!actor.isAdministrator(catalog)) {
            return rights -> statement.revokes() ? rights.removeShared(names::contains) : rights.addShared(names);
        }
        return rights -> statement.revokes()
                ? rights.removeGranted(names::contains).removeShared(names::contains)
                : rights.addGranted(names);
    }

    /** Names each user who still can read a relation after its revocation, or still cannot after its grant. */
    private void reportIneffectiveChanges(Statement.Grant statement, Catalog catalog) {
        for (String grantee :
                statement.subject() == Statement.Grant.Subject.RELATIONS ? statement.grantees() : List.<String>of()) {
            if (getKind(grantee) == ObjectKind.USER) {
                ReadAccess access = new ReadAccess(catalog, SessionUser.ofAuthenticated(grantee, catalog));
                String format = statement.revokes()
                        ? "user \"%s\" can still read \"%s\", as its owner, as an administrator or through another grant; see SHOW GRANTS"
                        : "user \"%s\" can read \"%s\" only with SELECT on the relations that it reads, or with an administrator's grant";
                statement.names().stream()
                        .filter(name -> access.canRead(name) == statement.revokes())
                        .forEach(name -> context.notices().accept(format.formatted(grantee, name)));
            }
        }
    }

    private CompletableFuture<Catalog> recordChanges(ChangeContext recording, List<CatalogChange> changes) {
        reportMissingCredentials(context, actor);
        return recording.recordChanges(changes);
    }

    /** An earlier release allowed a user to have the name of a built-in role. That user remains the grantee. */
    private ObjectKind getKind(String name) {
        return context.catalog().users().containsKey(name) ? ObjectKind.USER : ObjectKind.ROLE;
    }

    private Rights requireRights(String name) {
        Optional<Rights> rights = context.catalog()
                .findUser(name)
                .map(UserEntry::rights)
                .or(() ->
                        Optional.ofNullable(context.catalog().roles().get(name)).map(RoleEntry::rights));
        if (rights.isPresent() || name.equals(RoleEntry.PUBLIC)) {
            return rights.orElse(Rights.NONE);
        }
        throw name.equals(Credentials.ADMINISTRATOR) || RoleEntry.BUILT_IN_NAMES.contains(name)
                ? createBuiltInError(name)
                : new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "no user or role is called \"%s\"; see SHOW USERS and SHOW ROLES".formatted(name));
    }

    private CatalogChange replaceRights(String name, Rights rights) {
        return context.catalog()
                .findUser(name)
                .<CatalogChange>map(user -> user.withRights(rights))
                .orElseGet(() -> new RoleEntry(name, rights));
    }

    private void checkRoleExists(String name) {
        if (!context.catalog().roles().containsKey(name) && !RoleEntry.BUILT_IN_NAMES.contains(name)) {
            throw new QueryException(
                    SqlState.UNDEFINED_OBJECT,
                    (getKind(name) == ObjectKind.USER ? "\"%s\" is a user, and no role" : "role \"%s\" does not exist")
                                    .formatted(name)
                            + "; see SHOW ROLES");
        }
    }

    private static QueryException createBuiltInError(String name) {
        return new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "\"%s\" is built in, and this statement cannot change it; use another name".formatted(name));
    }
}
