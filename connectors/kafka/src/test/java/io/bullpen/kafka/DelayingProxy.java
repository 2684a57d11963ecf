package io.bullpen.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Forwards the connections to one broker, and delays everything that the slow broker sends through them. */
final class DelayingProxy implements AutoCloseable {
    private final ServerSocket server;
    private final int brokerPort;
    private final int slowBrokerId;
    private final boolean isSlow;
    private final IntSupplier delayMillis;

    /** Empty {@code bytes} end the connection. */
    private record Segment(byte[] bytes, long dueNanos) {}

    private interface Loop {
        void run() throws IOException, InterruptedException;
    }

    DelayingProxy(int brokerId, int brokerPort, int slowBrokerId, IntSupplier delayMillis) {
        this.brokerPort = brokerPort;
        this.slowBrokerId = slowBrokerId;
        this.delayMillis = delayMillis;
        isSlow = brokerId == slowBrokerId;
        try {
            server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        startLoop(server, this::acceptConnections);
    }

    int getPort() {
        return server.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void acceptConnections() throws IOException {
        while (!server.isClosed()) {
            Socket client = server.accept();
            startLoop(client, () -> forwardConnection(client));
        }
    }

    /** The header of the first request has the client ID, which names the broker for its fetchers and marker senders. */
    private void forwardConnection(Socket client) throws IOException {
        try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
            byte[] header = client.getInputStream().readNBytes(24);
            broker.getOutputStream().write(header);
            boolean isFromSlowBroker =
                    new String(header, StandardCharsets.ISO_8859_1).contains("broker-" + slowBrokerId);
            startLoop(client, () -> forwardBytes(broker, client, isSlow && !isFromSlowBroker));
            forwardBytes(client, broker, !isSlow && isFromSlowBroker);
        }
    }

    private void forwardBytes(Socket source, Socket target, boolean delayed) throws IOException {
        target.setTcpNoDelay(true);
        BlockingQueue<Segment> segments = new LinkedBlockingQueue<>();
        startLoop(target, () -> {
            for (Segment next = segments.take(); next.bytes().length > 0; next = segments.take()) {
                TimeUnit.NANOSECONDS.sleep(next.dueNanos() - System.nanoTime());
                target.getOutputStream().write(next.bytes());
            }
        });
        byte[] buffer = new byte[1 << 16];
        try {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayed ? delayMillis.getAsInt() : 0);
                segments.add(new Segment(Arrays.copyOf(buffer, length), System.nanoTime() + delayNanos));
            }
        } finally {
            segments.add(new Segment(new byte[0], 0));
        }
    }

    private static void startLoop(AutoCloseable resource, Loop loop) {
        Thread.ofVirtual().start(() -> {
            try (resource) {
                loop.run();
            } catch (Exception _) {
                // A closed socket ends the loop, and closing the resource passes that on to the other side.
            }
        });
    }
}
