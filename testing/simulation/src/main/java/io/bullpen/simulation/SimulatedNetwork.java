package io.bullpen.simulation;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ordered links between processes. A link can be cut in one direction, which loses its messages, or delayed. */
public final class SimulatedNetwork {
    private static final int MAX_DELAY_MILLIS = 30;
    private static final int LINK_TIMEOUT_MILLIS = 3000;

    private final Simulator simulator;
    private int linkTimeoutMillis = LINK_TIMEOUT_MILLIS;
    private final Map<String, Endpoint> endpoints = new HashMap<>();
    private final Map<List<String>, Link> links = new HashMap<>();

    private static final class Link {
        long lastArrivalMicros;
        long cutUntilMillis;
        long delayMillis;
        long delayedUntilMillis;
        long messageCount;
        long byteCount;
    }

    /** What one process has sent to another. */
    public record Traffic(String sender, String receiver, long messageCount, long byteCount) {}

    public SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Sets the longest time after which a sender learns that a link has failed. */
    public void setLinkTimeoutMillis(int linkTimeoutMillis) {
        this.linkTimeoutMillis = linkTimeoutMillis;
    }

    /** Returns a transport that replaces any earlier one at {@code address} when it starts. */
    public Transport createTransport(SimulatedProcess process, String address) {
        return new Endpoint(process, address);
    }

    public void cutLink(String sender, String receiver, long durationMillis) {
        getLink(sender, receiver).cutUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Adds {@code delayMillis} to the messages that are sent within {@code durationMillis}. */
    public void delayLink(String sender, String receiver, long delayMillis, long durationMillis) {
        Link link = getLink(sender, receiver);
        link.delayMillis = delayMillis;
        link.delayedUntilMillis = simulator.getElapsedMillis() + durationMillis;
    }

    /** Returns the traffic of each link that has had any since the previous call. */
    public List<Traffic> takeTraffic() {
        List<Traffic> traffic = new ArrayList<>();
        links.forEach((addresses, link) -> {
            if (link.messageCount > 0) {
                traffic.add(new Traffic(addresses.getFirst(), addresses.getLast(), link.messageCount, link.byteCount));
            }
            link.messageCount = 0;
            link.byteCount = 0;
        });
        return traffic;
    }

    private Link getLink(String sender, String receiver) {
        return links.computeIfAbsent(List.of(sender, receiver), _ -> new Link());
    }

    private final class Endpoint implements Transport {
        private final SimulatedProcess process;
        private final String address;
        private final Set<String> failingPeers = new HashSet<>();
        private @Nullable Listener listener;

        Endpoint(SimulatedProcess process, String address) {
            this.process = process;
            this.address = address;
        }

        @Override
        public String getAddress() {
            return address;
        }

        @Override
        public void start(Listener newListener) {
            listener = newListener;
            endpoints.put(address, this);
        }

        @Override
        public void send(String peer, List<ByteSlice> parts) {
            Link link = getLink(address, peer);
            Endpoint receiver = endpoints.get(peer);
            if (receiver == null || !receiver.process.isAlive() || simulator.getElapsedMillis() < link.cutUntilMillis) {
                reportLoss(peer);
                return;
            }
            ByteWriter message = new ByteWriter();
            parts.forEach(part -> message.writeBytes(part.array(), part.offset(), part.length()));
            link.messageCount++;
            link.byteCount += message.getLength();
            long delayMicros = simulator.getElapsedMillis() < link.delayedUntilMillis ? link.delayMillis * 1000 : 0;
            link.lastArrivalMicros =
                    Math.max(link.lastArrivalMicros, simulator.drawTimeMicros(MAX_DELAY_MILLIS) + delayMicros);
            receiver.process.scheduleAt(
                    link.lastArrivalMicros,
                    () -> Objects.requireNonNull(receiver.listener).onMessage(message.toSlice()));
        }

        @Override
        public void close() {
            endpoints.remove(address, this);
        }

        private void reportLoss(String peer) {
            if (failingPeers.add(peer)) {
                process.createThread().schedule(simulator.getRandom().nextInt(linkTimeoutMillis), () -> {
                    failingPeers.remove(peer);
                    Objects.requireNonNull(listener).onLinkFailure(peer);
                });
            }
        }
    }
}
