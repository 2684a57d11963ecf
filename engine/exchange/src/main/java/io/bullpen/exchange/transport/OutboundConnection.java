package io.bullpen.exchange.transport;

import io.bullpen.data.ByteSlice;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a connection. Messages wait in the sender's own arrays, and are copied once, into small direct
 * buffers, as the socket accepts them.
 */
final class OutboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int MAX_WRITE_BYTES = 256 << 10;
    private static final ByteSlice PING_FRAME = encodeLength(Protocol.PING);

    /** A new generation opens all links at once, so a TLS handshake may wait behind hundreds of others at the peer. */
    private static final int HANDSHAKE_INTERVALS = 9 * TransportSettings.PINGS_PER_TIMEOUT;

    /**
     * On a saturated network, TCP pauses a connection for seconds, and the restart after a failed link would add traffic.
     * So the timeout is longer by this factor if the peer answers on another connection.
     */
    private static final int CONGESTED_TIMEOUT_FACTOR = 7;

    private final TransportSettings settings;
    private final IntSupplier linkCount;
    private final EventLoop loop;
    private final Consumer<String> failureHandler;
    private final Consumer<Runnable> prober;
    private final Deque<ByteSlice> queue = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable Channel channel;
    private boolean writeScheduled;
    private boolean failed;

    /** The peer answers a message like a ping, so a busy link needs none. */
    private boolean sentMessageInInterval;

    /** Counts timer runs, not elapsed time, so that a pause of this process is not attributed to the peer. */
    private int silentIntervalCount;

    private boolean congested;

    /**
     * Creates a connection that calls {@code failureHandler} at most once, with the reason.
     *
     * @param prober runs its argument if the peer answers on a new connection
     */
    OutboundConnection(
            ByteSlice handshake,
            TransportSettings settings,
            IntSupplier linkCount,
            EventLoop loop,
            Consumer<Runnable> prober,
            Consumer<String> failureHandler) {
        this.prober = prober;
        this.linkCount = linkCount;
        this.settings = settings;
        this.loop = loop;
        this.failureHandler = failureHandler;
        enqueueBytes(handshake);
        scheduleLivenessCheck();
    }

    void enqueueMessage(List<ByteSlice> parts, int length) {
        if (queuedBytes + length > settings.maxQueuedBytes()) {
            failConnection("more than " + settings.maxQueuedBytes() + " bytes wait to be sent");
            return;
        }
        sentMessageInInterval = true;
        enqueueBytes(encodeLength(length));
        parts.forEach(this::enqueueBytes);
    }

    void failConnection(String reason) {
        if (failed) {
            return;
        }
        failed = true;
        queue.clear();
        if (channel != null) {
            var _ = channel.close();
        }
        failureHandler.accept(reason);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (failed) {
            var _ = context.close();
        } else {
            channel = context.channel();
            silentIntervalCount = settings.credentials() == null ? 0 : -HANDSHAKE_INTERVALS;
            scheduleWrite();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleWrite();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf pongs) {
        byte version = pongs.readByte();
        if (version == Protocol.VERSION) {
            silentIntervalCount = 0;
        } else {
            failConnection("the peer answered with protocol version " + version + ", not " + Protocol.VERSION);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failConnection("the peer closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failConnection(cause.toString());
    }

    private void enqueueBytes(ByteSlice bytes) {
        queue.add(bytes);
        queuedBytes += bytes.length();
        scheduleWrite();
    }

    /** Writing in a later task combines small messages into one system call, and lets other links run in between. */
    private void scheduleWrite() {
        if (!writeScheduled && !queue.isEmpty()) {
            writeScheduled = true;
            loop.execute(this::writeQueuedBytes);
        }
    }

    private void writeQueuedBytes() {
        writeScheduled = false;
        if (channel == null || !channel.isWritable() || queue.isEmpty()) {
            return;
        }
        int byteCount = (int) Math.min(queuedBytes, MAX_WRITE_BYTES);
        ByteBuf buffer = channel.alloc().directBuffer(byteCount, byteCount);
        do {
            ByteSlice bytes = queue.remove();
            int length = Math.min(bytes.length(), buffer.writableBytes());
            buffer.writeBytes(bytes.array(), bytes.offset(), length);
            if (length < bytes.length()) {
                queue.addFirst(new ByteSlice(bytes.array(), bytes.offset() + length, bytes.length() - length));
            }
        } while (buffer.isWritable());
        queuedBytes -= byteCount;
        var _ = channel.writeAndFlush(buffer, channel.voidPromise());
        scheduleWrite();
    }

    private void scheduleLivenessCheck() {
        long intervalNanos = settings.computePingIntervalNanos(linkCount.getAsInt());
        var _ = loop.schedule(this::checkLiveness, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void checkLiveness() {
        boolean late = ++silentIntervalCount >= TransportSettings.PINGS_PER_TIMEOUT / 2;
        congested &= late;
        if (silentIntervalCount >= TransportSettings.PINGS_PER_TIMEOUT * (congested ? CONGESTED_TIMEOUT_FACTOR : 1)) {
            failConnection("the peer has not answered for at least "
                    + settings.failureTimeout().toMillis() + " ms");
        } else if (!failed) {
            if (late && !congested && channel != null) {
                prober.accept(() -> congested = true);
            }
            if (!sentMessageInInterval) {
                enqueueBytes(PING_FRAME);
            }
            sentMessageInInterval = false;
            scheduleLivenessCheck();
        }
    }

    private static ByteSlice encodeLength(int length) {
        return ByteSlice.of(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
    }
}
