package io.bullpen.exchange.transport;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.environment.Transport;
import io.bullpen.security.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} with one outgoing TCP connection per peer, which it opens on demand. */
public final class NettyTransport implements Transport {
    private static final int CORES_PER_THREAD = 8;

    private final TransportSettings settings;
    private final EventLoopGroup eventLoops;
    private final EventLoop localLoop;
    private final Channel serverChannel;
    private final String ownAddress;
    private final Map<String, OutboundLink> outboundLinks = new ConcurrentHashMap<>();
    private final Map<Long, InboundLink> inboundLinks = new ConcurrentHashMap<>();
    /** Hundreds of TLS handshakes on an event loop would delay its heartbeats by seconds. */
    private final ExecutorService handshakeExecutor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("handshake", true));

    private volatile @Nullable Listener listener;

    /**
     * Binds the port. Connections are accepted from {@link #start} onward.
     *
     * @throws UncheckedIOException if the port cannot be bound
     */
    public NettyTransport(TransportSettings settings) {
        this.settings = settings;
        eventLoops = new MultiThreadIoEventLoopGroup(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
                new DefaultThreadFactory("transport", true),
                NioIoHandler.newFactory());
        localLoop = eventLoops.next();
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(createInitializer(
                        Credentials::createMutualServerEngine,
                        () -> new InboundConnection(settings, this::getInboundLink)))
                .bind(settings.bindHost(), settings.port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen on %s:%d (%s); choose a free port and an address of this host"
                            .formatted(settings.bindHost(), settings.port(), binding.cause()),
                    new IOException(binding.cause()));
        }
        serverChannel = binding.channel();
        ownAddress = NetUtil.toSocketAddressString(
                settings.advertisedHost(), ((InetSocketAddress) serverChannel.localAddress()).getPort());
    }

    @Override
    public String getAddress() {
        return ownAddress;
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
        serverChannel.config().setAutoRead(true);
    }

    @Override
    public void send(String address, List<ByteSlice> parts) {
        Listener receiver = getListener();
        List<ByteSlice> message = List.copyOf(parts);
        long length = message.stream().mapToLong(ByteSlice::length).sum();
        if (length > settings.maxQueuedBytes()) {
            throw new IllegalArgumentException("a message of %d bytes to %s exceeds the limit of %d bytes"
                    .formatted(length, address, settings.maxQueuedBytes()));
        }
        try {
            if (address.equals(ownAddress)) {
                localLoop.execute(() -> receiver.onMessage(concatenateParts(message, (int) length)));
            } else {
                outboundLinks.computeIfAbsent(address, this::createOutboundLink).sendMessage(message, (int) length);
            }
        } catch (RejectedExecutionException _) {
            // The transport is closed, so it has no listener to tell.
        }
    }

    @Override
    public void close() {
        var termination =
                eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(_ -> handshakeExecutor.shutdown());
        for (var loop : eventLoops) {
            if (loop.inEventLoop()) {
                return;
            }
        }
        termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    private Listener getListener() {
        return Objects.requireNonNull(listener, "the transport has not been started");
    }

    private InboundLink getInboundLink(long linkId) {
        return inboundLinks.computeIfAbsent(linkId, _ -> new InboundLink(getListener()));
    }

    private OutboundLink createOutboundLink(String address) {
        EventLoop loop = eventLoops.next();
        Function<ChannelHandler, Bootstrap> connector = handler -> new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(createInitializer(Credentials::createClientEngine, () -> handler));
        return new OutboundLink(address, settings, outboundLinks::size, loop, connector, getListener());
    }

    /** Builds the pipeline of every connection, in both directions. */
    private ChannelInitializer<Channel> createInitializer(
            Function<Credentials, SSLEngine> engineFactory, Supplier<ChannelHandler> handler) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                Credentials credentials = settings.credentials();
                if (credentials != null) {
                    SslHandler tls = new SslHandler(engineFactory.apply(credentials), handshakeExecutor);
                    // Both ends of a connection have timeouts of their own.
                    tls.setHandshakeTimeoutMillis(0);
                    channel.pipeline().addLast(tls);
                }
                channel.pipeline().addLast(handler.get());
            }
        };
    }

    private static ByteSlice concatenateParts(List<ByteSlice> parts, int length) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ByteWriter message = new ByteWriter(length);
        parts.forEach(part -> message.writeBytes(part.array(), part.offset(), part.length()));
        return message.toSlice();
    }
}
