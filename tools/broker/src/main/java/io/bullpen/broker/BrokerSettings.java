package io.bullpen.broker;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The settings of one node that is both a broker and a KRaft controller.
 *
 * @param quorum {@code id@host:controllerPort} of every broker, including this one
 * @param sync true to sync each write to disk before acknowledging it
 * @param properties Kafka settings that override the defaults
 */
public record BrokerSettings(
        int id,
        Path dataDirectory,
        String host,
        int port,
        int controllerPort,
        List<String> quorum,
        boolean sync,
        Map<String, String> properties) {
    public BrokerSettings {
        quorum = List.copyOf(quorum);
        properties = Map.copyOf(properties);
        if (quorum.size() == 2) {
            throw new IllegalArgumentException("a quorum of 2 brokers tolerates no failure; use 1 or at least 3");
        }
        if (quorum.stream().noneMatch(voter -> voter.startsWith(id + "@"))) {
            throw new IllegalArgumentException("quorum %s does not include broker %d; add %d@%s:%d"
                    .formatted(quorum, id, id, host, controllerPort));
        }
    }

    /**
     * Returns the settings of a temporary cluster on free loopback ports. Its brokers do not sync, and stop without
     * handing over their partitions, for which the last one would wait five minutes once the quorum is gone.
     */
    public static List<BrokerSettings> forLoopback(Path directory, int brokerCount) {
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        int firstPort = LoopbackPorts.findPrivateRange(2 * brokerCount);
        List<String> quorum = IntStream.range(0, brokerCount)
                .mapToObj(id -> id + "@" + host + ":" + (firstPort + brokerCount + id))
                .toList();
        return IntStream.range(0, brokerCount)
                .mapToObj(id -> new BrokerSettings(
                        id,
                        directory.resolve("broker-" + id),
                        host,
                        firstPort + id,
                        firstPort + brokerCount + id,
                        quorum,
                        false,
                        Map.of("controlled.shutdown.enable", "false")))
                .toList();
    }

    /** Returns the {@code host:port} that clients connect to. */
    public String getAddress() {
        return host + ":" + port;
    }

    public BrokerSettings withProperties(Map<String, String> newProperties) {
        return new BrokerSettings(id, dataDirectory, host, port, controllerPort, quorum, sync, newProperties);
    }

    /** Returns true if every listener has TLS and authenticates its clients. */
    public boolean isSecured() {
        boolean mutualTls = "required".equals(properties.get("ssl.client.auth"));
        return Arrays.stream(properties
                        .getOrDefault("listener.security.protocol.map", "")
                        .split(",", -1))
                .map(String::strip)
                .allMatch(entry -> entry.endsWith(":SASL_SSL") || (mutualTls && entry.endsWith(":SSL")));
    }
}
