package io.bullpen.lifecycle.transaction;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.UserEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.security.Credentials;
import io.bullpen.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The user of a session. Each check takes the current catalog, so a changed role applies to open sessions.
 *
 * @param authenticated false on a coordinator without credentials, where every user is an administrator
 * @param verifiers the user's password verifier when the session began, and those that the session has set. Each has a
 *     random salt, so a later user with the same name and password has another.
 */
public record SessionUser(String name, boolean authenticated, Set<String> verifiers) {
    public static SessionUser ofTrusted(String name) {
        return new SessionUser(name, false, ConcurrentHashMap.newKeySet());
    }

    public static SessionUser ofAuthenticated(String name, Catalog catalog) {
        SessionUser user = new SessionUser(name, true, ConcurrentHashMap.newKeySet());
        catalog.findUser(name).ifPresent(user::acceptVerifier);
        return user;
    }

    /** Throws if the user was dropped, or another session changed the password. Any thread may call it. */
    public void checkAuthorization(Catalog catalog) {
        if (authenticated
                && !name.equals(Credentials.ADMINISTRATOR)
                && catalog.findUser(name)
                        .map(UserEntry::verifier)
                        .filter(verifiers::contains)
                        .isEmpty()) {
            throw new QueryException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "user \"%s\" was dropped or has a new password; connect again".formatted(name));
        }
    }

    /** Keeps the session authorized under the password of {@code entry}, if that is the session's user. */
    public void acceptVerifier(UserEntry entry) {
        if (entry.name().equals(name)) {
            verifiers.add(entry.verifier());
        }
    }

    /** {@code action} completes the sentence "only an administrator can ...". */
    public void checkAdministrator(Catalog catalog, String action) {
        checkAuthorization(catalog);
        if (!isAdministrator(catalog)) {
            throw new QueryException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for user \"%s\"; only an administrator can %s".formatted(name, action));
        }
    }

    public void checkTablePrivilege(Catalog catalog) {
        checkAdministrator(catalog, "change tables, their rows and their watermarks");
    }

    /** Returns a check of the path of a JAR, whose code would run with the rights of every node. */
    public Consumer<String> createJarCheck(Catalog catalog, LogService log) {
        return path -> {
            checkAdministrator(catalog, "create a Java function");
            log.checkFileAccess(path);
        };
    }

    /** Passes if {@code query} does not exist. */
    public void checkOwner(Catalog catalog, String query) {
        CatalogLookup.findQuery(catalog, query)
                .ifPresent(entry -> checkOwner(catalog, Statement.ObjectKind.QUERY.formatName(query), entry.owner()));
    }

    public void checkOwner(Catalog catalog, String description, String owner) {
        if (!owner.equals(name)) {
            checkAdministrator(catalog, "change %s of user \"%s\"".formatted(description, owner));
        }
    }

    public void checkDrop(Catalog catalog, Statement.Drop statement) {
        checkOwner(catalog, statement.name());
        if (statement.purge()
                && CatalogLookup.findQuery(catalog, statement.name()).isEmpty()) {
            checkAdministrator(catalog, "purge the results of a query that was dropped earlier");
        }
    }

    public boolean isAdministrator(Catalog catalog) {
        return !authenticated
                || name.equals(Credentials.ADMINISTRATOR)
                || catalog.findUser(name).filter(UserEntry::administrator).isPresent();
    }
}
