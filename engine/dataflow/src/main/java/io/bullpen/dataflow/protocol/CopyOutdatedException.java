package io.bullpen.dataflow.protocol;

/** Stops a copy of a task that can no longer follow the others, through no fault of a query. */
public final class CopyOutdatedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CopyOutdatedException(String message) {
        super(message);
    }
}
