package io.bullpen.data;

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
    RESULT_TOO_LARGE("result row too large");

    private final String reason;

    EvaluationError(String reason) {
        this.reason = reason;
    }

    public String getReason() {
        return reason;
    }
}
