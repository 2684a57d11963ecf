package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.security.Authenticator;
import io.bullpen.session.SqlService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Serves a {@link SqlService} to PostgreSQL clients. */
public final class PgServer implements AutoCloseable {
    /** Covers the queued messages, the small statements and the unsent output of one connection. */
    private static final long CONNECTION_BYTES = 192 << 10;

    private static final int MAX_CONNECTIONS =
            Math.clamp(Runtime.getRuntime().maxMemory() / CONNECTION_BYTES, 1_000, 100_000);

    /** Holds the clients that reconnect at once after a failover. The kernel may allow fewer. */
    private static final int ACCEPT_BACKLOG = 16_384;

    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup eventLoops;
    private final int port;

    private PgServer(EventLoopGroup eventLoops, int port) {
        this.eventLoops = eventLoops;
        this.port = port;
    }

    /**
     * Listens on {@code address}; port 0 selects a free port.
     *
     * @param authenticator null to accept any user, without TLS
     * @throws UncheckedIOException with a message for the user, if the address cannot be bound
     */
    public static PgServer start(InetSocketAddress address, SqlService service, @Nullable Authenticator authenticator) {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                Runtime.getRuntime().availableProcessors(),
                new DefaultThreadFactory("pgwire"),
                NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ConnectionInitializer(service, authenticator))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            stopEventLoops(eventLoops);
            throw new UncheckedIOException(
                    "cannot listen for SQL clients on %s:%d (%s); stop the process that uses the port, or choose another"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    new IOException(binding.cause()));
        }
        return new PgServer(eventLoops, ((InetSocketAddress) binding.channel().localAddress()).getPort());
    }

    public int getPort() {
        return port;
    }

    /** Closes every connection, which cancels its statement. */
    @Override
    public void close() {
        stopEventLoops(eventLoops);
    }

    private static void stopEventLoops(EventLoopGroup eventLoops) {
        var _ = eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly();
    }

    private static final class ConnectionInitializer extends ChannelInitializer<SocketChannel> {
        private final SqlService service;
        private final @Nullable Authenticator authenticator;
        private final CancelRegistry cancelRegistry = new CancelRegistry();
        private final AtomicInteger connectionCount = new AtomicInteger();

        ConnectionInitializer(SqlService service, @Nullable Authenticator authenticator) {
            this.service = service;
            this.authenticator = authenticator;
        }

        @Override
        protected void initChannel(SocketChannel socket) {
            MessageChannel channel = new MessageChannel(socket);
            ClientConnection connection = new ClientConnection(channel, service, cancelRegistry, authenticator);
            var _ = socket.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
            if (connectionCount.incrementAndGet() > MAX_CONNECTIONS) {
                channel.write(BackendMessage.ofFatalError(new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the coordinator has %d SQL connections; close some, or give it a larger heap"
                                .formatted(MAX_CONNECTIONS))));
                channel.getMemory().close();
                channel.flushAndClose();
                return;
            }
            Thread.ofVirtual().name("sql-" + socket.remoteAddress()).start(connection);
        }
    }
}
