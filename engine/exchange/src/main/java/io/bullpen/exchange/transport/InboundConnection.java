package io.bullpen.exchange.transport;

import io.bullpen.data.ByteSlice;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving end of a connection. It copies each read straight into the array that the listener will own. */
final class InboundConnection extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

    /** The sender detects failures. This much longer timeout only frees the socket of a sender that has vanished. */
    private static final int FAILURE_TIMEOUTS_UNTIL_CLOSE = 20;

    /** A larger array grows as its bytes arrive, so that a length field alone cannot exhaust the heap. */
    private static final int MAX_INITIAL_BYTES = 1 << 20;

    private static final long GROWTH_FACTOR = 8;

    private final TransportSettings settings;
    private final LongFunction<InboundLink> linksById;
    private @Nullable InboundLink link;
    private long connectionNumber;
    private long nextPongNanos = System.nanoTime();
    private byte @Nullable [] message;
    private int messageBytes;
    private int receivedBytes;

    /** A TLS channel stays active for a while after it is closed. A later message would follow a gap, or start inside a frame. */
    private boolean failed;

    InboundConnection(TransportSettings settings, LongFunction<InboundLink> linksById) {
        this.settings = settings;
        this.linksById = linksById;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        long timeoutMillis = settings.failureTimeout().toMillis() * FAILURE_TIMEOUTS_UNTIL_CLOSE;
        context.pipeline().addFirst(new ReadTimeoutHandler(timeoutMillis, TimeUnit.MILLISECONDS));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (failed || !context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        sendPong(context);
        if (link != null) {
            readFrame(input, link);
        } else if (input.isReadable(Protocol.HANDSHAKE_BYTES)) {
            readHandshake(input);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failed = true;
        if (cause instanceof CorruptedFrameException || cause.getCause() instanceof SSLException) {
            LOGGER.warn("Refusing the connection from {}: {}", context.channel().remoteAddress(), cause.getMessage());
        } else if (!(cause instanceof IOException || cause instanceof ReadTimeoutException)) {
            LOGGER.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private void sendPong(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextPongNanos >= 0 && context.channel().isWritable()) {
            nextPongNanos = nowNanos + settings.getPongIntervalNanos();
            var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(Protocol.VERSION), context.voidPromise());
        }
    }

    private void readHandshake(ByteBuf input) {
        if (input.readInt() != Protocol.MAGIC) {
            throw new CorruptedFrameException("the peer is not a Bullpen node");
        }
        int version = input.readInt();
        if (version != Protocol.VERSION) {
            throw new CorruptedFrameException("the peer has protocol version " + version + ", not " + Protocol.VERSION);
        }
        link = linksById.apply(input.readLong());
        connectionNumber = input.readLong();
    }

    private void readFrame(ByteBuf input, InboundLink receiver) {
        if (message == null) {
            int length = input.isReadable(Integer.BYTES) ? input.readInt() : Protocol.PING;
            if (length == Protocol.PING) {
                return;
            }
            if (length < 0 || length > settings.maxQueuedBytes()) {
                throw new CorruptedFrameException(
                        "message length " + length + " is not in 0.." + settings.maxQueuedBytes());
            }
            message = new byte[Math.min(length, MAX_INITIAL_BYTES)];
            messageBytes = length;
            receivedBytes = 0;
        }
        if (receivedBytes == message.length) {
            message = Arrays.copyOf(message, (int) Math.min(messageBytes, GROWTH_FACTOR * receivedBytes));
        }
        int byteCount = Math.min(input.readableBytes(), message.length - receivedBytes);
        input.readBytes(message, receivedBytes, byteCount);
        receivedBytes += byteCount;
        if (receivedBytes == messageBytes) {
            ByteSlice complete = ByteSlice.of(message);
            message = null;
            receiver.deliverMessage(connectionNumber, complete);
        }
    }
}
