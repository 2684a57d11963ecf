package io.bullpen.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Transport;
import io.bullpen.security.Credentials;
import io.bullpen.security.CredentialsGenerator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyTransportTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final String HOST = LOOPBACK.getHostAddress();
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final String FAILING_TEXT = "the listener fails";

    private final List<Node> nodes = new ArrayList<>();

    private record Node(NettyTransport transport, BlockingQueue<ByteSlice> messages, BlockingQueue<String> failures)
            implements Transport.Listener {
        @Override
        public void onMessage(ByteSlice message) {
            if (message.length() == FAILING_TEXT.length()
                    && message.decodeUtf8().equals(FAILING_TEXT)) {
                throw new OutOfMemoryError(FAILING_TEXT);
            }
            messages.add(message);
        }

        @Override
        public void onLinkFailure(String address) {
            failures.add(address);
        }

        int getPort() {
            return Integer.parseInt(transport.getAddress().substring(HOST.length() + 1));
        }

        void sendText(int port, String text) {
            transport.send(HOST + ":" + port, List.of(ByteSlice.ofUtf8(text)));
        }
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(node -> node.transport.close());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversMessagesInOrder(boolean toOwnAddress) throws InterruptedException {
        Node sender = startNode(0, LONG_TIMEOUT);
        Node receiver = toOwnAddress ? sender : startNode(0, LONG_TIMEOUT);
        Random random = new Random(1);
        List<byte[]> expected = new ArrayList<>();
        for (int i = 0; i < 2000; i++) {
            byte[] bytes = new byte[i % 500 == 1 ? 5_000_000 : random.nextInt(50)];
            random.nextBytes(bytes);
            expected.add(bytes);
            int split = random.nextInt(bytes.length + 1);
            sender.transport.send(
                    receiver.transport.getAddress(),
                    List.of(
                            new ByteSlice(bytes, 0, split),
                            new ByteSlice(bytes, split, bytes.length - split),
                            ByteSlice.EMPTY));
        }

        for (byte[] bytes : expected) {
            assertThat(receiver.messages.take().copyBytes()).isEqualTo(bytes);
        }
        assertThat(sender.failures).isEmpty();
    }

    @Test
    void reportsClosedPeerAndReconnects() throws InterruptedException {
        Node sender = startNode(0, LONG_TIMEOUT);
        Node receiver = startNode(0, LONG_TIMEOUT);
        sender.sendText(receiver.getPort(), "first");
        assertThat(receiver.messages.take().decodeUtf8()).isEqualTo("first");

        receiver.transport.close();
        assertThat(sender.failures.take()).isEqualTo(receiver.transport.getAddress());
        sender.sendText(receiver.getPort(), "refused");
        assertThat(sender.failures.take()).isEqualTo(receiver.transport.getAddress());

        Node restarted = startNode(receiver.getPort(), LONG_TIMEOUT);
        sender.sendText(receiver.getPort(), "second");
        assertThat(restarted.messages.take().decodeUtf8()).isEqualTo("second");
    }

    @Test
    void pingsSilentPeerAndThenReportsIt() throws IOException, InterruptedException {
        Node sender = startNode(0, Duration.ofSeconds(2));
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
            sender.sendText(server.getLocalPort(), "");
            try (Socket silentPeer = server.accept()) {
                assertThat(silentPeer.getInputStream().readAllBytes()).endsWith(-1, -1, -1, -1);
                assertThat(sender.failures.take()).isEqualTo(HOST + ":" + server.getLocalPort());
            }
        }
    }

    @Test
    void keepsASilentLinkWhosePeerAnswersOnAnotherConnection() throws IOException {
        Node sender = startNode(0, Duration.ofSeconds(3));
        try (ServerSocket server = new ServerSocket(0, 10, LOOPBACK)) {
            sender.sendText(server.getLocalPort(), "");
            try (Socket congested = server.accept();
                    Socket probe = server.accept()) {
                probe.getOutputStream().write(Protocol.VERSION);

                int byteCount = Protocol.HANDSHAKE_BYTES + (TransportSettings.PINGS_PER_TIMEOUT + 2) * Integer.BYTES;
                assertThat(congested.getInputStream().readNBytes(byteCount)).hasSize(byteCount);
                assertThat(sender.failures).isEmpty();
            }
        }
    }

    @Test
    void keepsIdleLinkOpen() throws InterruptedException {
        Node sender = startNode(0, Duration.ofSeconds(2));
        sender.sendText(startNode(0, Duration.ofSeconds(2)).getPort(), "");

        assertThat(sender.failures.poll(3, TimeUnit.SECONDS)).isNull();
    }

    @Test
    void lengthensThePingIntervalWithTheSquareOfTheLinkCount() {
        TransportSettings settings = TransportSettings.of(HOST, 0, HOST, null);
        assertThat(settings.computePingIntervalNanos(1)).isEqualTo(500_000_000);
        assertThat(settings.computePingIntervalNanos(32)).isEqualTo(500_000_000);
        assertThat(settings.computePingIntervalNanos(64)).isEqualTo(2_000_000_000);
        assertThat(settings.computePingIntervalNanos(1000)).isEqualTo(5_000_000_000L);
    }

    @Test
    void reportsPeerThatNeverCompletesTlsHandshake(@TempDir Path directory) throws IOException, InterruptedException {
        Node sender = startNode(0, Duration.ofMillis(60), CredentialsGenerator.createDirectory(directory, List.of()));
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
            sender.sendText(server.getLocalPort(), "");
            assertThat(sender.failures.take()).isEqualTo(HOST + ":" + server.getLocalPort());
        }
    }

    @Test
    void failsLinkWhenQueueLimitIsExceeded() throws IOException, InterruptedException {
        Node sender = startNode(0, LONG_TIMEOUT);
        ByteSlice part = ByteSlice.of(new byte[MAX_QUEUED_BYTES / 2]);
        try (ServerSocket server = new ServerSocket(0, 10, LOOPBACK)) {
            String address = HOST + ":" + server.getLocalPort();
            assertThatThrownBy(() -> sender.transport.send(address, List.of(part, part, part)))
                    .hasMessageContaining("exceeds the limit");
            for (int i = 0; i < 4; i++) {
                sender.transport.send(address, List.of(part));
            }
            assertThat(sender.failures.take()).isEqualTo(address);
        }
    }

    @Test
    void dropsMessagesOfSupersededConnection() throws IOException {
        Node receiver = startNode(0, LONG_TIMEOUT);
        sendRawMessage(receiver, Protocol.MAGIC, Protocol.VERSION, 2, 0);
        sendRawMessage(receiver, Protocol.MAGIC, Protocol.VERSION, 1, 0);

        assertThat(receiver.messages).hasSize(1);
    }

    @Test
    void refusesInvalidHandshakeAndLength() throws IOException {
        Node receiver = startNode(0, LONG_TIMEOUT);
        sendRawMessage(receiver, Protocol.MAGIC + 1, Protocol.VERSION, 1, 0);
        sendRawMessage(receiver, Protocol.MAGIC, Protocol.VERSION + 1, 1, 0);
        sendRawMessage(receiver, Protocol.MAGIC, Protocol.VERSION, 1, -2);

        assertThat(receiver.messages).isEmpty();
    }

    @Test
    void namesPortInUse() {
        int port = startNode(0, LONG_TIMEOUT).getPort();

        assertThatThrownBy(() -> startNode(port, LONG_TIMEOUT))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot listen on " + HOST + ":" + port);
    }

    @Test
    void exchangesMessagesOnlyBetweenNodesWithTheSameCredentials(@TempDir Path directory)
            throws IOException, InterruptedException {
        Credentials credentials = CredentialsGenerator.createDirectory(directory.resolve("own"), List.of());
        Node receiver = startNode(0, LONG_TIMEOUT, credentials);
        Node foreign =
                startNode(0, LONG_TIMEOUT, CredentialsGenerator.createDirectory(directory.resolve("other"), List.of()));
        for (Node unknown : List.of(foreign, startNode(0, LONG_TIMEOUT))) {
            unknown.sendText(receiver.getPort(), "refused");
            receiver.sendText(unknown.getPort(), "withheld");
            assertThat(unknown.failures.take()).isEqualTo(receiver.transport.getAddress());
            assertThat(receiver.failures.take()).isEqualTo(unknown.transport.getAddress());
            assertThat(unknown.messages).isEmpty();
        }

        String text = "accepted".repeat(200_000);
        startNode(0, LONG_TIMEOUT, credentials).sendText(receiver.getPort(), text);
        assertThat(receiver.messages.take().decodeUtf8()).isEqualTo(text);
    }

    @Test
    void deliversNoMessageOfATlsConnectionAfterAFailedOne(@TempDir Path directory)
            throws IOException, InterruptedException {
        Credentials credentials = CredentialsGenerator.createDirectory(directory, List.of());
        Node sender = startNode(0, LONG_TIMEOUT, credentials);
        Node receiver = startNode(0, LONG_TIMEOUT, credentials);

        // Both messages wait for the handshake, and arrive in one read.
        sender.sendText(receiver.getPort(), FAILING_TEXT);
        sender.sendText(receiver.getPort(), "after the gap");

        assertThat(sender.failures.take()).isEqualTo(receiver.transport.getAddress());
        assertThat(receiver.messages).isEmpty();
    }

    @Test
    void refusesTlsClientWithoutCertificate(@TempDir Path directory) throws Exception {
        Node receiver = startNode(0, LONG_TIMEOUT, CredentialsGenerator.createDirectory(directory, List.of()));
        var client = (JdkSslContext) SslContextBuilder.forClient()
                .trustManager(directory.resolve("ca.crt").toFile())
                .build();

        try (Socket socket = client.context().getSocketFactory().createSocket(LOOPBACK, receiver.getPort())) {
            assertThatThrownBy(() -> {
                        // An accepted connection would answer any byte with a pong.
                        socket.getOutputStream().write(0);
                        var _ = socket.getInputStream().read();
                    })
                    .isInstanceOf(IOException.class);
        }
    }

    private Node startNode(int port, Duration failureTimeout) {
        return startNode(port, failureTimeout, null);
    }

    private Node startNode(int port, Duration failureTimeout, @Nullable Credentials credentials) {
        var transport = new NettyTransport(
                new TransportSettings(HOST, port, HOST, failureTimeout, MAX_QUEUED_BYTES, credentials));
        Node node = new Node(transport, new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());
        nodes.add(node);
        transport.start(node);
        return node;
    }

    /** Sends a handshake and a frame header, and returns once {@code receiver} has closed the connection. */
    private static void sendRawMessage(Node receiver, int magic, int version, long connectionNumber, int length)
            throws IOException {
        try (Socket socket = new Socket(LOOPBACK, receiver.getPort())) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Protocol.HANDSHAKE_BYTES + Integer.BYTES)
                            .putInt(magic)
                            .putInt(version)
                            .putLong(7)
                            .putLong(connectionNumber)
                            .putInt(length)
                            .array());
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readAllBytes()).containsOnly(Protocol.VERSION);
        }
    }
}
