package io.bullpen.dataflow.graph;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The queries that the shards of one task no longer compute, although they are in the plan. Their results and state are incomplete
 * from the middle of some step on, so they end at the last checkpoint. Any thread may call it.
 */
public final class StoppedQueries {
    /** Each stopped query resumes in a dataflow of its own, which reads the source again. */
    public static final int MAX_COUNT_PER_STOP = 8;

    private volatile Set<Integer> queryIds = Set.of();
    private volatile SortedMap<Integer, String> pendingReasons = Collections.emptySortedMap();
    private Set<Integer> stoppableIds = Set.of();

    /** Returns an immutable set, which is replaced when a query is added. */
    public Set<Integer> getQueryIds() {
        return queryIds;
    }

    /** Returns, by ID, the reasons of the stopped queries whose failures the catalog does not have yet. */
    public SortedMap<Integer, String> getPendingReasons() {
        return pendingReasons;
    }

    public synchronized void setStoppableIds(Set<Integer> ids) {
        stoppableIds = ids;
    }

    /** Returns the queries that could be stopped now. */
    public synchronized Set<Integer> listStoppableIds() {
        return stoppableIds.stream().filter(id -> !queryIds.contains(id)).collect(Collectors.toSet());
    }

    /** Stops all of {@code ids} and returns true, if they are few, all can be stopped, and another query remains. */
    public synchronized boolean tryStopQueries(Collection<Integer> ids, String reason) {
        List<Integer> added =
                ids.stream().filter(id -> !queryIds.contains(id)).distinct().toList();
        Set<Integer> stoppable = listStoppableIds();
        if (ids.isEmpty()
                || added.size() > MAX_COUNT_PER_STOP
                || added.size() >= stoppable.size()
                || !stoppable.containsAll(added)) {
            return false;
        }
        added.forEach(id -> addQuery(id, reason));
        return true;
    }

    /** Stops a query unconditionally, because another task has. */
    public synchronized void addQuery(int id, String reason) {
        if (queryIds.contains(id)) {
            return;
        }
        SortedMap<Integer, String> reasons = new TreeMap<>(pendingReasons);
        reasons.put(id, reason);
        // A shard that has skipped an operator must find the reason, so this write comes first.
        pendingReasons = reasons;
        queryIds = Stream.concat(queryIds.stream(), Stream.of(id)).collect(Collectors.toUnmodifiableSet());
    }

    /** Notes that the catalog has the failure of a query. */
    public synchronized void markRecorded(int id) {
        SortedMap<Integer, String> reasons = new TreeMap<>(pendingReasons);
        reasons.remove(id);
        pendingReasons = reasons;
    }
}
