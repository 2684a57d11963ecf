package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.UserRights;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.physical.Ceilings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Counts the sessions of each user on one coordinator, for the ceiling {@code 'max-connections'}. Any thread may call it. */
final class ConnectionCounts {
    private final Map<String, Set<SqlSession>> sessionsByUser = new HashMap<>();

    synchronized void addSession(SqlSession session, String user, Catalog catalog) {
        long ceiling = new UserRights(catalog, user).computeCeilings().getValue(Ceilings.CONNECTIONS);
        if (sessionsByUser.getOrDefault(user, Set.of()).size() >= ceiling) {
            throw new QueryException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "user \"%s\" has reached the ceiling '%s' = '%d'; close a connection, or ask an administrator to raise it"
                            .formatted(user, Ceilings.CONNECTIONS, ceiling));
        }
        sessionsByUser.computeIfAbsent(user, _ -> new HashSet<>()).add(session);
    }

    synchronized void removeSession(SqlSession session, String user) {
        Set<SqlSession> sessions = sessionsByUser.get(user);
        if (sessions != null && sessions.remove(session) && sessions.isEmpty()) {
            sessionsByUser.remove(user);
        }
    }
}
