package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.security.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Copies the bytes of one socket to another, with backpressure. A pair connects a standby's client to the leader. */
final class LeaderProxy extends ChannelInboundHandlerAdapter {
    private static final int CONNECT_TIMEOUT_MILLIS = 5_000;

    private final Channel target;

    private LeaderProxy(Channel target) {
        this.target = target;
    }

    /** Sends {@code request} to {@code address}, after which the event loop owns both sockets. */
    static void forwardConnection(
            Channel client,
            StartupRequest request,
            String address,
            String leaderToken,
            @Nullable Credentials credentials)
            throws InterruptedException {
        if (request.forwarded()) {
            throw createLeaderChangeError();
        }
        Channel leader = connectToLeader(client, address);
        client.eventLoop().execute(() -> {
            if (!client.isActive()) {
                var _ = leader.close();
                return;
            }
            if (credentials != null) {
                leader.pipeline().addFirst(new SslHandler(credentials.createClientEngine()));
            }
            client.pipeline().replace(MessageChannel.class, "proxy", new LeaderProxy(leader));
            var _ = leader.writeAndFlush(request.encodeForwarded(leaderToken));
            client.pipeline().remove(FrameDecoder.class);
        });
    }

    static QueryException createLeaderChangeError() {
        return new QueryException(
                SqlState.CANNOT_CONNECT_NOW, "the leader is changing; connect again in a few seconds");
    }

    private static Channel connectToLeader(Channel client, String address) throws InterruptedException {
        int separatorIndex = address.lastIndexOf(':');
        ChannelFuture connection = new Bootstrap()
                .group(client.eventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(new LeaderProxy(client))
                .connect(new InetSocketAddress(
                        address.substring(0, separatorIndex), Integer.parseInt(address.substring(separatorIndex + 1))))
                .await();
        if (!connection.isSuccess()) {
            throw new QueryException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "this coordinator is a standby and cannot reach the leader at %s; connect again in a few seconds"
                            .formatted(address));
        }
        return connection.channel();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        var _ = target.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        target.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        var _ = target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        var _ = context.close();
    }
}
