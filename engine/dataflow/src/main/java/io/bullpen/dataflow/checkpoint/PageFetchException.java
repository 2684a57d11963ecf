package io.bullpen.dataflow.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Carries the failure of a fetch through the operator that needed the page. No query has caused it. */
public final class PageFetchException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    private final RuntimeException failure;

    PageFetchException(RuntimeException failure) {
        super(failure.getMessage(), new IOException(failure));
        this.failure = failure;
    }

    public RuntimeException getFailure() {
        return failure;
    }
}
