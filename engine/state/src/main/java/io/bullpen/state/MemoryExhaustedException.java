package io.bullpen.state;

import java.util.List;

/** A task has no room for all of its queries, and no single operator is the cause. */
public final class MemoryExhaustedException extends RuntimeException {
    private final transient List<Integer> queryIds;

    public MemoryExhaustedException(String message, List<Integer> queryIds) {
        super(message);
        this.queryIds = queryIds;
    }

    /** Returns the queries with the most state, or none if they are unknown. */
    public List<Integer> getQueryIds() {
        return queryIds;
    }

    public MemoryExhaustedException withQueryIds(List<Integer> largestQueryIds) {
        return new MemoryExhaustedException(String.valueOf(getMessage()), largestQueryIds);
    }
}
