package io.bullpen.session;

import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.sql.InferredParameter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of one client. One thread at a time uses a session, its commands and their cursors. Calls may block, and
 * an interrupt cancels them. Errors for the user are {@code QueryException}s.
 */
public interface SqlSession extends AutoCloseable {
    /** Admits the authenticated client within its ceiling of connections, and applies its settings, to which {@code RESET} returns. */
    void applyStartupParameters(Map<String, String> parameters);

    /**
     * Throws if the user was dropped, or another session changed the user's password. Any thread may call it. A server
     * calls it periodically, to end a session that is idle or waits for rows. It also makes a waiting read fail whose right was revoked.
     */
    void checkAuthorization();

    /** Returns the time after which the server must cancel a statement, or zero if there is no limit. */
    Duration getStatementTimeout();

    /** Parses statements separated by semicolons. The positions in their errors refer to {@code sql}. */
    List<Command> parseCommands(String sql);

    /** Returns what {@code sql} requires of its parameters, in the order of their numbers. */
    List<InferredParameter> inferParameters(String sql);

    /** Returns {@code sql} as a point lookup, or null if it is none. It does not block. */
    default @Nullable PreparedLookup prepareLookup(String sql) {
        return null;
    }

    /** Returns true between {@code BEGIN} and {@code COMMIT} or {@code ROLLBACK}. */
    boolean isInTransactionBlock();

    /** Records that the client has received an error with {@code state}. An open transaction block then refuses statements until a rollback. */
    default void failTransactionBlock(SqlState state) {}

    default boolean hasFailedTransactionBlock() {
        return false;
    }

    /** Returns true if the client named a time zone other than UTC at start-up, and did not set {@code TimeZone} in its options. */
    default boolean hasLocalTimeZone() {
        return false;
    }

    /** Returns the settings whose current values a PostgreSQL client expects to be sent. */
    Map<String, String> getReportedSettings();

    /** Returns the columns of the cursor that {@code DECLARE} opened as {@code name}. */
    Optional<List<Column>> findCursorColumns(String name);

    /** Closes the declared cursors. */
    @Override
    void close();
}
