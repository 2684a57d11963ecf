package io.bullpen.cluster.worker;

import io.bullpen.cluster.protocol.LeaderVerifier;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.environment.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Answers the leader's probes, which also carry its clock and its requests for benchmarks. Any thread may call it. */
final class ProbeResponder {
    /** They last until after the next probe. */
    private static final int BENCHMARKS_PER_REQUEST = 7;

    private final NodeMessage.WorkerIdentity identity;
    private final NodeEnvironment environment;
    private final LeaderVerifier leaderVerifier;
    private final AtomicInteger dueBenchmarkCount = new AtomicInteger();

    /** The leader's wall-clock time at its last probe, minus this process's monotonic time. */
    private volatile long leaderClockOffsetMillis = Long.MIN_VALUE / 2;

    ProbeResponder(NodeMessage.WorkerIdentity identity, NodeEnvironment environment, LeaderVerifier leaderVerifier) {
        this.identity = identity;
        this.environment = environment;
        this.leaderVerifier = leaderVerifier;
    }

    void onProbe(NodeMessage.Probe probe) {
        Scheduler clock = environment.scheduler();
        leaderClockOffsetMillis = probe.epochMillis() - clock.getElapsedMillis();
        if (probe.benchmark()) {
            dueBenchmarkCount.set(BENCHMARKS_PER_REQUEST);
        }
        leaderVerifier.sendToLeader(
                new NodeMessage.ProbeReply(identity, probe.elapsedMillis(), clock.getEpochMillis()));
    }

    void forwardProbe(NodeMessage.LinkProbe probe) {
        if (probe.returning()) {
            leaderVerifier.sendToLeader(probe);
        } else if (probe.address().equals(identity.address())) {
            environment.sendMessage(probe.peerAddress(), probe);
        } else {
            environment.sendMessage(
                    probe.address(),
                    new NodeMessage.LinkProbe(probe.address(), probe.peerAddress(), /* returning= */ true));
        }
    }

    /** Returns true if the worker should measure its speed before its next heartbeat. */
    boolean pollBenchmark() {
        return dueBenchmarkCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    }

    /** Is {@link TaskHost#getClusterNanos}. */
    long getClusterNanos() {
        Scheduler clock = environment.scheduler();
        return Math.max(
                clock.getEpochNanos(),
                TimeUnit.MILLISECONDS.toNanos(leaderClockOffsetMillis + clock.getElapsedMillis()));
    }
}
