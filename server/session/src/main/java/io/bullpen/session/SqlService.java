package io.bullpen.session;

import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The entry point of a protocol server. Any thread may call it. */
public interface SqlService {
    /** Opens a session that passes messages for the user to {@code notices}, on the thread that executes a command. */
    SqlSession openSession(String user, Consumer<String> notices);

    /**
     * Returns the {@code host:port} to which a standby forwards connections, or nothing if this coordinator leads.
     * Throws a {@code QueryException} if no other coordinator is known to lead.
     */
    Optional<String> findForwardingAddress();

    /** Returns true if a session with the start-up {@code settings} stays on this coordinator, also if that is a standby. Throws while it cannot. */
    default boolean servesLocally(Map<String, String> settings) {
        return false;
    }

    /** Returns a text that identifies the process which the catalog names as the leader, and is empty if there is none. */
    String getLeaderToken();
}
