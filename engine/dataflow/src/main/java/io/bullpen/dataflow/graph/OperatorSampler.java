package io.bullpen.dataflow.graph;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Shows another thread which operators the fragments of one task are running, also during a call that takes seconds. */
public final class OperatorSampler {
    private final Set<OperatorTimer> runningTimers = new LinkedHashSet<>();

    /** Returns, for each fragment that is within a step, the queries of its current operator. They are empty between operators. */
    public synchronized List<List<Integer>> sampleOperators() {
        List<List<Integer>> samples = new ArrayList<>();
        runningTimers.forEach(timer -> samples.add(timer.getCurrentQueryIds()));
        return samples;
    }

    synchronized void addTimer(OperatorTimer timer) {
        runningTimers.add(timer);
    }

    synchronized void removeTimer(OperatorTimer timer) {
        runningTimers.remove(timer);
    }
}
