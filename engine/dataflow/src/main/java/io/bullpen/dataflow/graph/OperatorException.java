package io.bullpen.dataflow.graph;

import java.util.List;

/** A failure in an operator that only some queries use. The dataflow can run without those. */
public final class OperatorException extends RuntimeException {
    private final transient List<Integer> queryIds;

    public OperatorException(List<Integer> queryIds, Throwable cause) {
        super("an operator failed with " + cause, cause);
        this.queryIds = queryIds;
    }

    public List<Integer> getQueryIds() {
        return queryIds;
    }
}
