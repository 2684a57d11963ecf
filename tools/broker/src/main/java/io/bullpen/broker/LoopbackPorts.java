package io.bullpen.broker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Finds ports for temporary clusters. Callers search below the ephemeral range, in which a client socket could take a
 * port before its node starts, or while it is down.
 */
public final class LoopbackPorts {
    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive free ports at or above {@code minPort}. */
    public static int findFreeRange(int minPort, int portCount) {
        return IntStream.iterate(minPort, first -> first + portCount <= 1 << 16, first -> first + portCount)
                .filter(first -> IntStream.range(first, first + portCount).allMatch(LoopbackPorts::isFree))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "no range of %d loopback ports from %d is free".formatted(portCount, minPort)));
    }

    public static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
