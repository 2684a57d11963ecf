package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.Statement;
import java.util.Set;

/** What a session with {@code local_reads} can do on a standby, which has the catalog and the topics, but no reports of the workers. */
final class StandbyReads {
    private static final Set<String> LEADER_LISTS =
            Set.of("queries", "latency", "workers", "watermarks", "tasks", "steps", "threads");

    private StandbyReads() {}

    /** The source of a {@code SELECT}, a cursor or a {@code COPY} is checked when it is prepared. */
    static void checkStatement(Statement statement) {
        boolean isLocal = switch (statement) {
            case Statement.Select _,
                    Statement.Subscribe _,
                    Statement.CopyOut _,
                    Statement.CopyParquet _,
                    Statement.DeclareCursor _,
                    Statement.Fetch _,
                    Statement.CloseCursor _,
                    Statement.Deallocate _,
                    Statement.SetParameter _,
                    Statement.SetTransaction _,
                    Statement.Begin _,
                    Statement.Savepoint _,
                    Statement.Unlisten _,
                    Statement.Commit _,
                    Statement.Rollback _ -> true;
            case Statement.Show show -> !LEADER_LISTS.contains(show.subject());
            default -> false;
        };
        if (!isLocal) {
            throw createError();
        }
    }

    static QueryException createError() {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this coordinator is a standby, and reads only indexes, results, reference tables and system tables; connect without local_reads");
    }
}
