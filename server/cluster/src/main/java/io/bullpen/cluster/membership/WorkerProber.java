package io.bullpen.cluster.membership;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.util.Map;
import java.util.function.BiConsumer;

/** Tests that the leader's messages reach the workers, how long they take, and whether the failed links between workers carry messages again. */
public final class WorkerProber {
    private final Scheduler clock;
    private final Map<String, Member> members;
    private final SpeedComparison speeds;
    private final BiConsumer<String, NodeMessage> sender;

    WorkerProber(
            Scheduler clock,
            Map<String, Member> members,
            SpeedComparison speeds,
            BiConsumer<String, NodeMessage> sender) {
        this.clock = clock;
        this.members = members;
        this.speeds = speeds;
        this.sender = sender;
    }

    /** Probes each worker that sends heartbeats, and its failed links. A worker fails if it answers no probe. */
    public void probeWorkers() {
        boolean benchmarks = speeds.needsBenchmarks();
        for (Member member : members.values()) {
            member.unlinkedPeers.removeIf(peer -> peer.getDetector().hasFailed());
            if (!member.getDetector().isSilent()) {
                member.getDetector().onProbe();
                sendProbe(member, benchmarks);
                member.unlinkedPeers.forEach(peer -> sender.accept(
                        member.getAddress(),
                        new NodeMessage.LinkProbe(member.getAddress(), peer.getAddress(), /* returning= */ false)));
            }
        }
    }

    public void onProbeReply(NodeMessage.ProbeReply reply) {
        Member.findProcess(members, reply.worker()).ifPresent(member -> {
            member.getDetector().onProbeReply();
            if (!member.isWarmingWithoutRecords()
                    && member.getSpeed().addRoundTrip(clock.getElapsedMillis() - reply.probeMillis())) {
                sendProbe(member, /* benchmark= */ false);
            }
        });
    }

    public void onLinkProbe(NodeMessage.LinkProbe probe) {
        members.values().stream()
                .filter(member -> member.getAddress().equals(probe.address()))
                .forEach(member ->
                        member.unlinkedPeers.removeIf(peer -> peer.getAddress().equals(probe.peerAddress())));
    }

    private void sendProbe(Member member, boolean benchmark) {
        sender.accept(
                member.getAddress(),
                new NodeMessage.Probe(clock.getElapsedMillis(), clock.getEpochMillis(), benchmark));
    }
}
