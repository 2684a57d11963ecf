package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.UserEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.security.Credentials;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.sql.Statement;

/**
 * The user of a session. Each check takes the current catalog, so a changed role applies to open sessions.
 *
 * @param authenticated false on a coordinator without credentials, where every user is an administrator
 */
public record SessionUser(String name, boolean authenticated) {
    public static SessionUser ofTrusted(String name) {
        return new SessionUser(name, false);
    }

    public void checkExists(Catalog catalog) {
        if (!isAdministrator(catalog) && catalog.findUser(name).isEmpty()) {
            throw new QueryException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "user \"%s\" was dropped; connect as another user".formatted(name));
        }
    }

    /** {@code action} completes the sentence "only an administrator can ...". */
    public void checkAdministrator(Catalog catalog, String action) {
        if (!isAdministrator(catalog)) {
            throw new QueryException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for user \"%s\"; only an administrator can %s".formatted(name, action));
        }
    }

    /** Passes if {@code query} does not exist. */
    void checkOwner(Catalog catalog, String query) {
        CatalogLookup.findQuery(catalog, query)
                .map(QueryEntry::owner)
                .filter(owner -> !owner.equals(name))
                .ifPresent(owner ->
                        checkAdministrator(catalog, "change query \"%s\" of user \"%s\"".formatted(query, owner)));
    }

    void checkDrop(Catalog catalog, Statement.Drop statement) {
        checkOwner(catalog, statement.name());
        if (statement.purge()
                && CatalogLookup.findQuery(catalog, statement.name()).isEmpty()) {
            checkAdministrator(catalog, "purge the results of a query that was dropped earlier");
        }
    }

    private boolean isAdministrator(Catalog catalog) {
        return !authenticated
                || name.equals(Credentials.ADMINISTRATOR)
                || catalog.findUser(name).filter(UserEntry::administrator).isPresent();
    }
}
