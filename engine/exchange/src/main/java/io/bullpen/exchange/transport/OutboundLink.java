package io.bullpen.exchange.transport;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The succession of connections to one peer. Its state belongs to one event loop. */
final class OutboundLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
    private static final SecureRandom LINK_IDS = new SecureRandom();

    /** A congested network drops some of them. */
    private static final int PROBE_COUNT = 3;

    /** With more links it sends one probe at a time. All neighbors of a slow node probe it, and each probe costs it a TLS handshake. */
    private static final int MAX_LINKS_FOR_PARALLEL_PROBES = 16;

    private final long linkId = LINK_IDS.nextLong();
    private final String address;
    private final InetSocketAddress unresolvedAddress;
    private final TransportSettings settings;
    private final IntSupplier linkCount;
    private final EventLoop loop;
    private final Function<ChannelHandler, Bootstrap> connector;
    private final Transport.Listener listener;
    private @Nullable OutboundConnection connection;
    private @Nullable InetSocketAddress resolvedAddress;
    private long connectionCount;

    OutboundLink(
            String address,
            TransportSettings settings,
            IntSupplier linkCount,
            EventLoop loop,
            Function<ChannelHandler, Bootstrap> connector,
            Transport.Listener listener) {
        if (!address.matches(".+:[0-9]{1,5}")) {
            throw new IllegalArgumentException("address \"" + address + "\" does not have the form host:port");
        }
        int colon = address.lastIndexOf(':');
        unresolvedAddress = InetSocketAddress.createUnresolved(
                address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
        this.address = address;
        this.settings = settings;
        this.linkCount = linkCount;
        this.loop = loop;
        this.connector = connector;
        this.listener = listener;
    }

    /** May be called from any thread. */
    void sendMessage(List<ByteSlice> parts, int length) {
        loop.execute(() -> enqueueMessage(parts, length));
    }

    private void enqueueMessage(List<ByteSlice> parts, int length) {
        try {
            if (connection == null) {
                connection = openConnection();
            }
            connection.enqueueMessage(parts, length);
        } catch (Error failure) {
            // The event loop would only log it, and then send the next message after a part of this one.
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
        }
    }

    private OutboundConnection openConnection() {
        ByteBuffer handshake = ByteBuffer.allocate(Protocol.HANDSHAKE_BYTES)
                .putInt(Protocol.MAGIC)
                .putInt(Protocol.VERSION)
                .putLong(linkId)
                .putLong(++connectionCount);
        OutboundConnection opened = new OutboundConnection(
                ByteSlice.of(handshake.array()), settings, linkCount, loop, this::probePeer, this::reportFailure);
        // Resolving a host name blocks, which would delay the other links of the event loop.
        var _ = CompletableFuture.supplyAsync(this::resolveAddress, Thread::startVirtualThread)
                .thenAcceptAsync(resolved -> connectSocket(opened, resolved), loop);
        return opened;
    }

    private void probePeer(Runnable answerListener) {
        int probeCount = linkCount.getAsInt() > MAX_LINKS_FOR_PARALLEL_PROBES ? 1 : PROBE_COUNT;
        for (int index = 0; index < probeCount; index++) {
            var _ = connector
                    .apply(new ConnectionProbe(settings.failureTimeout(), answerListener))
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int)
                            settings.failureTimeout().toMillis())
                    .connect(Objects.requireNonNull(resolvedAddress));
        }
    }

    private InetSocketAddress resolveAddress() {
        return new InetSocketAddress(unresolvedAddress.getHostString(), unresolvedAddress.getPort());
    }

    private void connectSocket(OutboundConnection opened, InetSocketAddress resolved) {
        resolvedAddress = resolved;
        var _ = connector.apply(opened).connect(resolved).addListener(result -> {
            if (!result.isSuccess()) {
                opened.failConnection(String.valueOf(result.cause()));
            }
        });
    }

    private void reportFailure(String reason) {
        connection = null;
        if (!loop.isShuttingDown()) {
            LOGGER.info("The link to {} failed: {}", address, reason);
            listener.onLinkFailure(address);
        }
    }
}
