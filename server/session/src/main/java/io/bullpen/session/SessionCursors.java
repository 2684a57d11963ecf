package io.bullpen.session;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** {@code DECLARE}, {@code FETCH} and {@code CLOSE}. */
final class SessionCursors {
    private static final int MAX_CURSORS = 100;

    private final Map<String, OpenCursor> cursors = new HashMap<>();

    /** The next {@code skipCount} rows belong to a {@code FETCH} whose client did not read them. */
    private record OpenCursor(
            Statement.DeclareCursor declaration,
            List<Column> columns,
            ResultCursor<List<@Nullable Object>> source,
            Queue<List<@Nullable Object>> pendingRows,
            AtomicLong skipCount) {}

    Execution prepareDeclare(Statement.DeclareCursor statement, Execution source) {
        return Execution.withoutRows(() -> {
            if (cursors.containsKey(statement.name())) {
                throw new QueryException(
                        SqlState.DUPLICATE_CURSOR,
                        "cursor \"%s\" already exists; CLOSE it first".formatted(statement.name()));
            }
            if (cursors.size() == MAX_CURSORS) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the session has %d cursors; CLOSE some".formatted(MAX_CURSORS));
            }
            Result.Rows rows = (Result.Rows) source.action().execute();
            cursors.put(
                    statement.name(),
                    new OpenCursor(statement, source.columns(), rows.cursor(), new ArrayDeque<>(), new AtomicLong()));
            return new Result.Completion("DECLARE CURSOR");
        });
    }

    Execution prepareFetch(Statement.Fetch statement) {
        OpenCursor cursor = requireCursor(statement.cursor());
        return new Execution(cursor.columns(), () -> new Result.Rows(new FetchedRows(cursor, statement.rowCount())));
    }

    Optional<List<Column>> findColumns(String name) {
        return Optional.ofNullable(cursors.get(name)).map(OpenCursor::columns);
    }

    /** Closes the cursor {@code name}, or all cursors if it is null. */
    void closeCursor(@Nullable String name) {
        for (String closedName : name == null ? List.copyOf(cursors.keySet()) : List.of(name)) {
            requireCursor(closedName).source().close();
            cursors.remove(closedName);
        }
    }

    /** Closes the cursors that were not declared {@code WITH HOLD}. */
    void endTransaction() {
        List.copyOf(cursors.values()).stream()
                .map(OpenCursor::declaration)
                .filter(declaration -> !declaration.hold())
                .forEach(declaration -> closeCursor(declaration.name()));
    }

    private OpenCursor requireCursor(String name) {
        OpenCursor cursor = cursors.get(name);
        if (cursor == null) {
            throw new QueryException(
                    SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist; DECLARE it first".formatted(name));
        }
        return cursor;
    }

    /** The rows of one {@code FETCH}. */
    private final class FetchedRows implements ResultCursor<List<@Nullable Object>> {
        private final OpenCursor cursor;
        private long remainingCount;
        private boolean incomplete;

        FetchedRows(OpenCursor cursor, long rowCount) {
            this.cursor = cursor;
            this.remainingCount = rowCount;
        }

        @Override
        public List<List<@Nullable Object>> readBatch() throws InterruptedException {
            incomplete = true;
            checkPermitted();
            Queue<List<@Nullable Object>> pendingRows = cursor.pendingRows();
            while (remainingCount > 0
                    && (!pendingRows.isEmpty()
                            || pendingRows.addAll(cursor.source().readBatch()))
                    && cursor.skipCount().get() > 0) {
                pendingRows.remove();
                cursor.skipCount().decrementAndGet();
            }
            // A subscription has no last row, so ALL means the rows that are available.
            if (remainingCount == Long.MAX_VALUE && cursor.declaration().source() instanceof Statement.Subscribe) {
                remainingCount = pendingRows.size();
            }
            List<List<@Nullable Object>> batch = new ArrayList<>();
            for (; remainingCount > 0 && !pendingRows.isEmpty(); remainingCount--) {
                batch.add(pendingRows.remove());
            }
            incomplete = !batch.isEmpty();
            return batch;
        }

        @Override
        public void checkPermitted() {
            cursor.source().checkPermitted();
        }

        @Override
        public void discardRemaining() {
            incomplete = false;
            cursor.skipCount().set(remainingCount);
        }

        /** A client discards the rows of a failed {@code FETCH}, so a cursor that continued after one would skip rows. */
        @Override
        public void close() {
            if (incomplete && cursors.remove(cursor.declaration().name(), cursor)) {
                cursor.source().close();
            }
        }
    }
}
