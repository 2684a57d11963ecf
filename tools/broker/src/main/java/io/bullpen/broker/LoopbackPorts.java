package io.bullpen.broker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds ports for temporary clusters. Callers search below the ephemeral range, in which a client socket could take a
 * port before its node starts, or while it is down.
 */
public final class LoopbackPorts {
    private static final int FIRST_BLOCK_PORT = 21_000;
    private static final int BLOCK_PORT_COUNT = 200;

    /** Stays bound to the first port of this process's block, so that no other process chooses that block. */
    private static @Nullable ServerSocket reservation;

    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive free ports, which no concurrent process gets from this method. */
    public static synchronized int findPrivateRange(int portCount) {
        for (int port = FIRST_BLOCK_PORT; reservation == null; port += BLOCK_PORT_COUNT) {
            try {
                reservation = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (IOException _) {
                // Another process has this block.
            }
        }
        return findFreeRange(reservation.getLocalPort() + 1, portCount);
    }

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
