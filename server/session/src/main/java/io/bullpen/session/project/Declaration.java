package io.bullpen.session.project;

import io.bullpen.data.QueryException;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import java.util.function.Supplier;

/** A statement of a {@link Project}, which begins at {@code offset} in {@code script}, the text of {@code file}. */
public record Declaration(Statement statement, String file, String script, int offset) {
    /** Returns the result of {@code action}, and adds the file and the line to its error. */
    <T> T locateErrors(Supplier<T> action) {
        try {
            return action.get();
        } catch (QueryException error) {
            throw locateError(error);
        }
    }

    public QueryException locateError(QueryException error) {
        return locateError(error, file, script, offset);
    }

    static QueryException locateError(QueryException error, String file, String script, int defaultOffset) {
        int index = error.getPosition() > 0 ? Math.min(error.getPosition() - 1, script.length()) : defaultOffset;
        return new QueryException(
                error.getState(),
                "%s: line %d: %s".formatted(file, SqlScript.findLineNumber(script, index), error.getMessage()));
    }
}
