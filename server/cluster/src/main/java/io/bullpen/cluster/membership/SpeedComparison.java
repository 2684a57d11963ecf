package io.bullpen.cluster.membership;

import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.protocol.TaskMetric;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the speeds of all workers, and decides which of the slow ones the cluster is better without. */
final class SpeedComparison {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpeedComparison.class);

    /** A dataflow with more tasks has no replicas, so it replaces all of its workers for one. */
    static final int MAX_FEW_TASKS = 32;

    private final Collection<Member> members;

    /** The slow workers whose state has fit into the memory of the others. Later growth does not bring them back. */
    private final Set<Member> dispensable = new HashSet<>();

    SpeedComparison(Collection<Member> members) {
        this.members = members;
    }

    /** Judges the samples that have arrived since the previous call. */
    void compareWorkers() {
        List<Member> running = members.stream()
                .filter(member -> !member.getDetector().hasFailed())
                .toList();
        List<Member> assigned = running.stream()
                .filter(member -> !member.getHeartbeat().tasks().isEmpty())
                .toList();
        long maxAgeMillis = NodeEnvironment.computeHeartbeatIntervalMillis(assigned.size()) * 3L / 2;
        double medianStoppedShare = -findUpperMedian(running, speed -> -speed.getStoppedShare(maxAgeMillis));
        running.forEach(member -> member.getSpeed().setMedianStoppedShare(medianStoppedShare));
        double medianSpeed = findUpperMedian(running, speed -> speed.getReferenceSpeed(maxAgeMillis));
        // A saturated network delays the replies of all workers that have tasks, and of no others.
        long medianRoundTripMillis =
                (long) -findUpperMedian(assigned.size() > 1 ? assigned : running, speed -> -speed.getRoundTripMillis());
        boolean hasManyTasks = assigned.stream()
                .flatMap(member -> member.getHeartbeat().tasks().stream())
                .anyMatch(task -> task.taskIndex() >= MAX_FEW_TASKS);
        double medianSustainedSpeed = hasManyTasks ? findUpperMedian(running, WorkerSpeed::getSustainedSpeed) : 0;
        for (Member member : running) {
            WorkerSpeed speed = member.getSpeed();
            boolean wasSlow = speed.isSlow();
            boolean wasDegraded = speed.isDegraded();
            speed.compareWithMedian(medianSpeed, medianRoundTripMillis, hasManyTasks);
            // Such a worker would not finish its warm-up, and would then be many times slower than its machine is.
            if (member.isWarmingWithoutRecords()) {
                speed.judgeWarmUp(medianSustainedSpeed);
            }
            if (speed.isDegraded() && !wasDegraded) {
                LOGGER.debug(
                        "Worker {} is degraded: it {}",
                        member.getIdentity().id(),
                        speed.describePerformance().slowness());
            }
            if (speed.isSlow() && !wasSlow) {
                LOGGER.warn(
                        "Worker {} {}",
                        member.getIdentity().id(),
                        speed.describePerformance().slowness());
            } else if (wasSlow && !speed.isSlow()) {
                LOGGER.info("Worker {} is no longer slow", member.getIdentity().id());
            }
        }
        dispensable.removeIf(member -> !member.getSpeed().isSlow());
        for (Member member : running) {
            if (member.getSpeed().isSlow() && !dispensable.contains(member) && fitsWithout(member)) {
                dispensable.add(member);
            }
        }
    }

    /** Returns true if all workers must measure their speed. An idle one seems fast, even if it would be no faster with tasks. */
    boolean needsBenchmarks() {
        return members.stream()
                .anyMatch(member -> member.isAvailable() && member.getSpeed().isUnderObservation());
    }

    /**
     * Returns the available workers that together are fastest. Tasks get equal work, so the speed of a set is that of its
     * slowest worker, times its threads. If there are many, the fastest come first.
     */
    List<Member> selectWorkers() {
        List<Member> selected =
                new ArrayList<>(members.stream().filter(Member::isAvailable).toList());
        List<Member> slowestFirst = selected.stream()
                .filter(dispensable::contains)
                .sorted(Comparator.comparingDouble(member -> member.getSpeed().getLowestSpeed()))
                .toList();
        int threadCount = selected.stream()
                .mapToInt(member -> member.getIdentity().threadCount())
                .sum();
        double bestThroughput = 0;
        int omittedCount = 0;
        for (int index = 0; index <= slowestFirst.size() && threadCount > 0; index++) {
            double speed = index < slowestFirst.size()
                    ? slowestFirst.get(index).getSpeed().getLowestSpeed()
                    : 1;
            if (speed * threadCount >= bestThroughput) {
                bestThroughput = speed * threadCount;
                omittedCount = index;
            }
            threadCount -= index < slowestFirst.size()
                    ? slowestFirst.get(index).getIdentity().threadCount()
                    : 0;
        }
        selected.removeAll(Set.copyOf(slowestFirst.subList(0, omittedCount)));
        if (selected.size() > 2 * MAX_FEW_TASKS) {
            selected.sort(
                    Comparator.comparingDouble(member -> -member.getSpeed().getSustainedSpeed()));
        }
        return selected;
    }

    /** Paging would cost more than a slow worker does. Standbys are not counted, because they give way. */
    private boolean fitsWithout(Member slow) {
        long stateBytes = members.stream()
                .filter(member -> !member.getDetector().hasFailed())
                .flatMap(member -> member.getHeartbeat().tasks().stream())
                .filter(task -> task.standby() == null)
                .mapToLong(task -> task.metrics().getOrDefault(TaskMetric.STATE_BYTES, 0L))
                .sum();
        return stateBytes
                <= members.stream()
                        .filter(member -> member.isAvailable() && !member.equals(slow) && !dispensable.contains(member))
                        .mapToLong(member -> member.getIdentity().stateMemoryBytes())
                        .sum();
    }

    /** Of two workers, the faster one is the median. */
    private static double findUpperMedian(List<Member> workers, ToDoubleFunction<WorkerSpeed> measure) {
        return workers.stream()
                .map(Member::getSpeed)
                .mapToDouble(measure)
                .sorted()
                .skip(workers.size() / 2)
                .findFirst()
                .orElse(0);
    }
}
