package io.bullpen.exchange.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Tests whether a peer answers on a new connection. Any byte counts, also one of a TLS handshake. */
final class ConnectionProbe extends ChannelInboundHandlerAdapter {
    private final Duration timeout;
    private final Runnable answerListener;

    ConnectionProbe(Duration timeout, Runnable answerListener) {
        this.timeout = timeout;
        this.answerListener = answerListener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.pipeline()
                .addFirst(
                        new ReadTimeoutHandler(timeout.toMillis(), TimeUnit.MILLISECONDS),
                        new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext first, ByteBuf answer) {
                                answerListener.run();
                                var _ = first.close();
                            }
                        });
        var _ = context.writeAndFlush(context.alloc().buffer().writeInt(Protocol.MAGIC));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }
}
