package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;

/** A row that {@code error} removed from a query. */
public record RemovedRow(EventRow row, EvaluationError error) {}
