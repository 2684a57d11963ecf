package io.bullpen.lifecycle.supervision;

import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Chooses the queries to suspend when the state of all tasks of a worker together would exhaust its memory and disk. */
final class WorkerStateLimit {
    private WorkerStateLimit() {}

    /** Returns reasons by query ID, for as many of the largest queries as bring the state back within the limit. */
    static Map<Integer, String> findViolations(ClusterStatus.WorkerStatus worker, IntPredicate canSuspend) {
        long stateBytes = 0;
        double threadLimitBytes = 0;
        Map<Integer, Long> bytesByQuery = new TreeMap<>();
        // A standby that does not fit its workers fails, and suspends no query.
        for (TaskStatus task : worker.listActiveTasks()) {
            stateBytes += task.metrics().getOrDefault(TaskMetric.STATE_BYTES, 0L);
            threadLimitBytes = (double) task.metrics().getOrDefault(TaskMetric.STATE_LIMIT_BYTES, Long.MAX_VALUE)
                    / task.getThreadCount();
            task.diagnostics().largestStateShares().forEach((id, bytes) -> bytesByQuery.merge(id, bytes, Long::sum));
        }
        long limitBytes = (long) (threadLimitBytes * worker.threadCount());
        if (stateBytes <= limitBytes) {
            return Map.of();
        }
        Set<Integer> runningIds =
                bytesByQuery.keySet().stream().filter(canSuspend::test).collect(Collectors.toSet());
        // A query that is ending still has its state, and may free enough. So it comes first, and is not suspended.
        List<Map.Entry<Integer, Long>> candidates = bytesByQuery.entrySet().stream()
                .sorted(Comparator.<Map.Entry<Integer, Long>, Boolean>comparing(
                                share -> runningIds.contains(share.getKey()))
                        .thenComparing(Map.Entry.comparingByValue(Comparator.reverseOrder())))
                .toList();
        Map<Integer, String> violations = new TreeMap<>();
        long remainingBytes = stateBytes;
        for (Map.Entry<Integer, Long> share : candidates) {
            if (remainingBytes > limitBytes && runningIds.contains(share.getKey())) {
                violations.put(
                        share.getKey(),
                        "worker %s holds %d bytes of state, %d of them for this query, and its heap and free disk space allow %d bytes; add disk space, workers or heap"
                                .formatted(worker.id(), stateBytes, share.getValue(), limitBytes));
            }
            remainingBytes -= share.getValue();
        }
        return violations;
    }
}
