package io.bullpen.data;

import java.util.Arrays;

/**
 * The value of an expression that failed. An operation on several errors yields the one declared first here, so the
 * reported reason does not depend on evaluation order.
 */
public enum EvaluationError {
    DIVISION_BY_ZERO("division by zero"),
    OVERFLOW("numeric overflow"),
    INVALID_CAST("invalid cast"),
    INVALID_ARGUMENT("invalid function argument"),
    /** The error of a whole result row, never of an expression. */
    RESULT_TOO_LARGE("result row too large"),
    /** The error of an input row of LATEST, never of an expression. */
    REVISION_TOO_LATE("revision too late");

    private final String reason;

    EvaluationError(String reason) {
        this.reason = reason;
    }

    /** Returns the error whose record has {@code reason} in its field of that name. */
    public static EvaluationError ofReason(String reason) {
        return Arrays.stream(values())
                .filter(error -> error.reason.equals(reason))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the failure of a statement that, unlike a standing query, cannot omit the row. */
    public QueryException toException() {
        return new QueryException(SqlState.INVALID_PARAMETER_VALUE, "an expression failed: " + reason);
    }

    public String getReason() {
        return reason;
    }
}
