package io.bullpen.cluster.membership;

import io.bullpen.cluster.control.WorkerPerformance;
import io.bullpen.cluster.protocol.RoundTrips;
import io.bullpen.environment.CpuSample;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares one worker process with the median worker. There are two levels, because the two remedies differ in cost.
 *
 * <ul>
 *   <li>It is <em>degraded</em> while it delays its tasks. That takes a fraction of a second to see, and is enough for a
 *       takeover by a standby.
 *   <li>It is <em>slow</em> once it has been degraded for 2 s, at once or in several episodes. It then loses its tasks, until
 *       it has been fast for a probation that doubles with each relapse.
 * </ul>
 *
 * See {@code journal/slow-workers.md}.
 */
final class WorkerSpeed {
    /** Healthy machines differ by less, with their hyperthreads and their generations. */
    private static final double MAX_SLOW_SPEED = 0.55;

    /** Among many machines one is always below {@link #MAX_SLOW_SPEED}, and each remedy then moves all tasks. */
    private static final double MAX_SLOW_SPEED_AMONG_MANY = 0.3;

    /** A small worker answers late while it is busy, which among many is no exception either. */
    private static final int MAX_EXTRA_MILLIS_AMONG_MANY = 500;

    private static final double MIN_RECOVERED_SPEED = 0.7;

    /** The part of the time that a worker may lose for good. So a slower machine with little to do keeps its tasks. */
    private static final double TOLERATED_LOSS = 0.25;

    /** The lost time beyond {@link #TOLERATED_LOSS} from which a worker is degraded. */
    private static final int DEGRADED_LOSS_MILLIS = 300;

    private static final int MAX_LOSS_MILLIS = 450;

    private static final int SLOW_DEGRADED_MILLIS = 2000;
    /** Time in which a worker loses more than this part counts twice, because results fall behind almost as during a pause. */
    private static final double SEVERE_LOSS = 0.7;

    /** Limits what one sample adds, so that a single pause of any length does not make a worker slow. */
    private static final int MAX_DEGRADED_MILLIS_PER_SAMPLE = 500;

    /** The rate at which a healthy worker's earlier episodes are forgotten. */
    private static final double DEGRADED_DECAY = 1.0 / 50;

    private static final int MAX_PROBATION_DOUBLINGS = 6;
    private static final ExponentialBackoff PROBATION = new ExponentialBackoff(10_000, MAX_PROBATION_DOUBLINGS);
    private static final int RELAPSE_MEMORY_MILLIS = 1_800_000;
    private static final double AVERAGING_MILLIS = 2000;
    private static final double SUSTAINED_AVERAGING_MILLIS = 10_000;

    private final Scheduler clock;
    private final List<CpuSample> pendingSamples = new ArrayList<>();
    private final RoundTrips roundTrips = new RoundTrips();
    private double latestStoppedShare;
    private double medianStoppedShare;
    private double latestSpeed;
    private long latestMillis;
    private double averageSpeed;
    private double sustainedSpeed;
    private double relativeSpeed = 1;
    private double utilization;
    private double lossMillis;
    private long extraRoundTripMillis;
    private boolean amongMany;
    private double degradedMillis;
    private boolean slow;
    private int relapseCount;

    /** When the worker was last too slow for its probation. */
    private long lastSlowMillis = Long.MIN_VALUE;

    /** The lowest relative speed since it became slow. It never rises, so the placement does not alternate with it. */
    private double lowestSpeed = 1;

    WorkerSpeed(Scheduler clock) {
        this.clock = clock;
    }

    void addSample(CpuSample sample) {
        if (sample.referenceNanos() > 0) {
            // Where all machines are contended, their samples scatter widely, so a worker must fall further behind to
            // stand out.
            latestSpeed = sample.computeSpeed() * sample.computeCpuShare();
            averageSpeed = averageSpeed == 0 ? latestSpeed : updateAverage(averageSpeed, latestSpeed, sample);
            latestStoppedShare = sample.computeStoppedShare();
            latestMillis = clock.getElapsedMillis();
            pendingSamples.add(sample);
        }
    }

    /** Takes every sample, also those of a warm-up, which show what the machine does under load. */
    void addSustainedSample(CpuSample sample) {
        if (sample.referenceNanos() > 0) {
            double weight =
                    sustainedSpeed == 0 ? 0 : Math.exp(-sample.elapsedMicros() / 1e3 / SUSTAINED_AVERAGING_MILLIS);
            sustainedSpeed = weight * sustainedSpeed + (1 - weight) * sample.computeSpeed();
        }
    }

    /** Makes the worker slow, with the longest probation, if it warms up at a much lower speed than {@code medianSpeed}. */
    void judgeWarmUp(double medianSpeed) {
        if (!slow && sustainedSpeed > 0 && sustainedSpeed < MAX_SLOW_SPEED * medianSpeed) {
            slow = true;
            relapseCount = MAX_PROBATION_DOUBLINGS;
            lastSlowMillis = clock.getElapsedMillis();
            lowestSpeed = sustainedSpeed / medianSpeed;
        }
    }

    /** Returns a long average of {@link CpuSample#computeSpeed}, or 0 without a sample. */
    double getSustainedSpeed() {
        return sustainedSpeed;
    }

    /** Returns true if another probe should follow at once, because this one may be the first of a slow link. */
    boolean addRoundTrip(long roundTripMillis) {
        roundTrips.addRoundTrip(roundTripMillis);
        return roundTripMillis > RoundTrips.MAX_EXTRA_MILLIS && getRoundTripMillis() <= RoundTrips.MAX_EXTRA_MILLIS;
    }

    /** Is 1 if the last sample is older than {@code maxAgeMillis}, for the reason of {@link #getReferenceSpeed}. */
    double getStoppedShare(long maxAgeMillis) {
        return clock.getElapsedMillis() - latestMillis > maxAgeMillis ? 1 : latestStoppedShare;
    }

    /** Applies to the next {@link #compareWithMedian}. */
    void setMedianStoppedShare(double share) {
        medianStoppedShare = share;
    }

    long getRoundTripMillis() {
        return roundTrips.getMillis();
    }

    /**
     * Returns the speed with which the others are compared. It is 0 if the last sample is older than {@code maxAgeMillis},
     * or the first worker to report a pause of all machines would seem to be the only one.
     */
    double getReferenceSpeed(long maxAgeMillis) {
        return clock.getElapsedMillis() - latestMillis > maxAgeMillis ? 0 : Math.min(averageSpeed, latestSpeed);
    }

    /** Judges the samples since the previous call. {@code hasManyTasks} is true if a dataflow has too many tasks for replicas. */
    void compareWithMedian(double medianSpeed, long medianRoundTripMillis, boolean hasManyTasks) {
        amongMany = hasManyTasks;
        extraRoundTripMillis = getRoundTripMillis() - medianRoundTripMillis;
        for (CpuSample sample : pendingSamples) {
            double speed = medianSpeed > 0 ? Math.min(1, sample.computeSpeed() / medianSpeed) : 1;
            // Busy peers have a low reference speed, which must not hide the time in which only this process was
            // stopped.
            judgeSample(sample, Math.min(speed, 1 - sample.computeStoppedShare() + medianStoppedShare));
        }
        pendingSamples.clear();
    }

    boolean isDegraded() {
        return lossMillis >= DEGRADED_LOSS_MILLIS || hasSlowLink();
    }

    boolean isSlow() {
        return slow;
    }

    /** Returns true if the worker is slow, or has delayed its tasks recently. */
    boolean isUnderObservation() {
        return slow || degradedMillis > 0;
    }

    double getLowestSpeed() {
        return lowestSpeed;
    }

    WorkerPerformance describePerformance() {
        return new WorkerPerformance(relativeSpeed, utilization, describeSlowness());
    }

    private void judgeSample(CpuSample sample, double speed) {
        double elapsedMillis = sample.elapsedMicros() / 1e3;
        relativeSpeed = updateAverage(relativeSpeed, speed, sample);
        utilization = updateAverage(utilization, sample.computeUtilization(), sample);
        double loss = speed > (amongMany ? MAX_SLOW_SPEED_AMONG_MANY : MAX_SLOW_SPEED)
                ? 0
                : Math.min(1 - speed, sample.computeStalledShare() + sample.computeUtilization() * (1 - speed));
        lossMillis = Math.clamp(lossMillis + (loss - TOLERATED_LOSS) * elapsedMillis, 0, MAX_LOSS_MILLIS);
        boolean delaying = hasSlowLink() || (isDegraded() && loss > TOLERATED_LOSS);
        degradedMillis = delaying
                ? degradedMillis
                        + Math.min(elapsedMillis * (loss > SEVERE_LOSS ? 2 : 1), MAX_DEGRADED_MILLIS_PER_SAMPLE)
                : Math.max(0, degradedMillis - DEGRADED_DECAY * elapsedMillis);
        updateProbation();
    }

    private void updateProbation() {
        long nowMillis = clock.getElapsedMillis();
        if (!slow && degradedMillis >= SLOW_DEGRADED_MILLIS) {
            slow = true;
            relapseCount = nowMillis > lastSlowMillis + RELAPSE_MEMORY_MILLIS ? 0 : relapseCount + 1;
            lowestSpeed = 1;
        }
        if (slow && (isDegraded() || relativeSpeed < MIN_RECOVERED_SPEED)) {
            lastSlowMillis = nowMillis;
            // More threads do not compensate for a slow link.
            lowestSpeed = Math.min(lowestSpeed, hasSlowLink() ? 0 : relativeSpeed);
        } else if (slow && nowMillis - lastSlowMillis >= PROBATION.computeMillis(relapseCount)) {
            slow = false;
            degradedMillis = 0;
        }
    }

    private boolean hasSlowLink() {
        return extraRoundTripMillis > (amongMany ? MAX_EXTRA_MILLIS_AMONG_MANY : RoundTrips.MAX_EXTRA_MILLIS);
    }

    private @Nullable String describeSlowness() {
        if (lossMillis >= DEGRADED_LOSS_MILLIS || (slow && relativeSpeed < MIN_RECOVERED_SPEED)) {
            return "runs at %.0f%% of the speed of the other workers".formatted(100 * relativeSpeed);
        }
        if (hasSlowLink()) {
            return "answers %d ms later than the other workers".formatted(extraRoundTripMillis);
        }
        long remainingMillis = lastSlowMillis + PROBATION.computeMillis(relapseCount) - clock.getElapsedMillis();
        return slow
                ? "was slow, and must stay fast for another %d s"
                        .formatted(Math.ceilDiv(Math.max(1, remainingMillis), 1000))
                : null;
    }

    private static double updateAverage(double average, double value, CpuSample sample) {
        return value + (average - value) * Math.exp(-sample.elapsedMicros() / 1e3 / AVERAGING_MILLIS);
    }
}
