package io.bullpen.lifecycle.transaction;

/** The coordinator has changed a query or added a dataflow since the statement was validated, so it must start again. */
public final class CatalogChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
