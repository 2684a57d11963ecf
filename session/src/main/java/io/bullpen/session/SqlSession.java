package io.bullpen.session;

import java.util.List;
import java.util.Map;

/**
 * The state of one client. One thread at a time uses a session, its commands and their cursors. Calls may block, and
 * an interrupt cancels them. Errors for the user are {@code QueryException}s.
 */
public interface SqlSession {
    /** Parses statements separated by semicolons. The positions in their errors refer to {@code sql}. */
    List<Command> parseCommands(String sql);

    /** Returns true between {@code BEGIN} and {@code COMMIT} or {@code ROLLBACK}. */
    boolean isInTransactionBlock();

    /** Returns the settings whose current values a PostgreSQL client expects to be sent. */
    Map<String, String> getReportedSettings();
}
