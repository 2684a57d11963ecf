package io.bullpen.dataflow.graph;

import io.bullpen.environment.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Measures the time of a graph's operators, each without the operators that it calls. */
final class OperatorTimer {
    private static final long HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

    private final IdentityHashMap<List<Integer>, Counter> countersByQueryIds = new IdentityHashMap<>();
    private final Map<String, List<Counter>> countersByNodeId = new HashMap<>();
    private final Counter idle = getCounter(List.of());

    /** The sampler reads this field and the next without synchronization, and may see an earlier value. */
    private Counter current = idle;

    private @Nullable Counter yielded;
    private Map<Integer, Long> inheritedNanos = Map.of();
    private @Nullable Scheduler clock;
    private long lastSwitchNanos;
    private long lastDecayNanos;

    /** The time of the operators of one plan node. */
    static final class Counter {
        private final List<Integer> queryIds;
        private long nanos;

        Counter(List<Integer> queryIds) {
            this.queryIds = queryIds;
        }
    }

    /** Returns the counter of {@code queryIds}, which may grow while the graph is built. */
    Counter getCounter(List<Integer> queryIds) {
        return countersByQueryIds.computeIfAbsent(queryIds, Counter::new);
    }

    /** Attributes the time of {@code queryIds}, which is the list of one guard, to a plan node. */
    void assignCounter(List<Integer> queryIds, String nodeId) {
        countersByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(getCounter(queryIds));
    }

    /** Reports the result of the previous plan until this one has a timed step. */
    void inheritResult(OperatorTimer previous) {
        inheritedNanos = previous.computeNanosByQuery();
    }

    /** Measures with {@code newClock}, or not at all if it is null. No operator may be running. */
    void setClock(@Nullable Scheduler newClock) {
        clock = newClock;
        if (Math.abs(lastSwitchNanos - lastDecayNanos) >= HALF_LIFE_NANOS) {
            lastDecayNanos = lastSwitchNanos;
            countersByQueryIds.values().forEach(counter -> counter.nanos /= 2);
        }
    }

    /** Adds the following time to {@code next}, and returns the counter to switch back to. */
    Counter switchCounter(Counter next) {
        Counter previous = current;
        if (clock != null) {
            long nowNanos = clock.getElapsedNanos();
            previous.nanos += nowNanos - lastSwitchNanos;
            lastSwitchNanos = nowNanos;
        }
        current = next;
        return previous;
    }

    /** Notes the operator that continues in the next work item, or that there is none. */
    void setYieldedCounter(@Nullable Counter counter) {
        yielded = counter;
    }

    /** Returns the queries of the operator that is running or has yielded. Any thread may call it. */
    List<Integer> getCurrentQueryIds() {
        Counter running = current;
        return (running.equals(idle) ? Objects.requireNonNullElse(yielded, idle) : running).queryIds;
    }

    /** Any thread may call it, and may miss the latest time. */
    Map<String, Long> computeNanosByNode() {
        Map<String, Long> nanosByNodeId = new HashMap<>();
        countersByNodeId.forEach((nodeId, counters) -> nanosByNodeId.put(
                nodeId, counters.stream().mapToLong(counter -> counter.nanos).sum()));
        return nanosByNodeId;
    }

    /** Any thread may call it, and may miss the latest time. */
    Map<Integer, Long> computeNanosByQuery() {
        Map<Integer, Long> nanosByQuery = new HashMap<>();
        countersByQueryIds.forEach((queryIds, counter) ->
                queryIds.forEach(id -> nanosByQuery.merge(id, counter.nanos / queryIds.size(), Long::sum)));
        return nanosByQuery.values().stream().anyMatch(nanos -> nanos > 0) ? nanosByQuery : inheritedNanos;
    }
}
