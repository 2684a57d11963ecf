package io.bullpen.data;

/** An error for the user. Its message names the offending value and the correction. */
public final class QueryException extends RuntimeException {
    private final SqlState state;
    private final int position;

    public QueryException(SqlState state, String message) {
        this(state, message, 0);
    }

    public QueryException(SqlState state, String message, int position) {
        super(message);
        this.state = state;
        this.position = position;
    }

    public SqlState getState() {
        return state;
    }

    /** Returns the 1-based character index in the SQL text, or 0 if the error has none. */
    public int getPosition() {
        return position;
    }
}
