package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.session.Cancellation;
import io.bullpen.session.StatementMemory;
import io.bullpen.session.value.BatchReceiver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking reads and writes on a Netty channel, for the connection's thread. Both directions are bounded: the socket
 * is not read while the inbound queue is full, and {@link #awaitCapacity} blocks while the client is not reading.
 */
final class MessageChannel extends SimpleChannelInboundHandler<FrontendMessage> {
    private static final Logger LOGGER = LoggerFactory.getLogger(MessageChannel.class);
    private static final int MAX_QUEUED_BYTES = 32 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 128;
    private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;
    private static final int MAX_RETAINED_OUTPUT_BYTES = 8 << 10;

    private final Channel socket;
    private final Cancellation cancellation = new Cancellation();
    private final StatementMemory memory = new StatementMemory();
    private ByteBuf output = Unpooled.buffer();

    /** A write from the event loop would overtake those that the connection's thread has submitted to it. */
    private final AtomicInteger incompleteWriteCount = new AtomicInteger();

    private final ChannelFutureListener writeListener = write -> {
        incompleteWriteCount.decrementAndGet();
        if (!write.isSuccess()) {
            var _ = write.channel().close();
        }
    };

    // Guarded by this.
    private final Queue<FrontendMessage> queue = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable Predicate<FrontendMessage> immediateHandler;
    private @Nullable RuntimeException inputFailure;

    MessageChannel(Channel socket) {
        this.socket = socket;
    }

    Channel getSocket() {
        return socket;
    }

    StatementMemory getMemory() {
        return memory;
    }

    Cancellation getCancellation() {
        return cancellation;
    }

    /**
     * Is {@link #readMessage()}, but while it waits, the event loop offers each message to {@code immediateHandler}, and skips those that
     * it accepts. That saves two thread switches per request. The handler must not block, and may use the state of the waiting thread.
     */
    synchronized FrontendMessage readMessage(Predicate<FrontendMessage> immediateHandler) throws InterruptedException {
        this.immediateHandler = immediateHandler;
        try {
            return readMessage();
        } finally {
            this.immediateHandler = null;
        }
    }

    synchronized FrontendMessage readMessage() throws InterruptedException {
        while (queue.isEmpty()) {
            if (inputFailure != null) {
                throw inputFailure;
            }
            wait();
        }
        FrontendMessage message = queue.remove();
        addQueuedBytes(-estimateBytes(message));
        return message;
    }

    /** Makes the connection's thread throw {@code failure}, whether it executes a statement or waits for one. */
    void failSession(RuntimeException failure) {
        failInput(failure);
        cancellation.close(failure);
    }

    /** Buffers {@code message} without blocking. */
    void write(BackendMessage message) {
        int start = output.writerIndex();
        try {
            message.encode(output);
        } catch (RuntimeException e) {
            // A partial message would corrupt the error response that follows it.
            output.writerIndex(start);
            throw e;
        }
        if (output.readableBytes() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    void flush() {
        if (output.isReadable()) {
            incompleteWriteCount.incrementAndGet();
            sendOutput(writeListener);
        }
    }

    /** Returns a receiver that sends each element from the event loop. The caller must have flushed, and must wait meanwhile. */
    <T> BatchReceiver<T> createReceiver(Function<T, BackendMessage> encoder) {
        return new BatchReceiver<>() {
            @Override
            public void execute(Runnable action) {
                try {
                    socket.eventLoop().execute(action);
                } catch (RejectedExecutionException _) {
                    failSession(new ConnectionClosedException());
                }
            }

            @Override
            public boolean hasCapacity() {
                return socket.isWritable();
            }

            @Override
            public void receiveBatch(List<T> batch) {
                batch.forEach(element -> write(encoder.apply(element)));
                flush();
            }
        };
    }

    void flushAndClose() {
        sendOutput(ChannelFutureListener.CLOSE);
    }

    /** Blocks until the unsent bytes are below Netty's write buffer limit, or the session has failed. */
    synchronized void awaitCapacity() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        while (!socket.isWritable()) {
            if (inputFailure != null) {
                throw inputFailure;
            }
            if (!socket.isActive()) {
                throw new ConnectionClosedException();
            }
            wait();
        }
    }

    @Override
    protected synchronized void channelRead0(ChannelHandlerContext context, FrontendMessage message) {
        if (immediateHandler != null
                && queue.isEmpty()
                && inputFailure == null
                && incompleteWriteCount.get() == 0
                && immediateHandler.test(message)) {
            return;
        }
        queue.add(message);
        addQueuedBytes(estimateBytes(message));
        notifyAll();
    }

    @Override
    public synchronized void channelWritabilityChanged(ChannelHandlerContext context) {
        notifyAll();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failSession(new ConnectionClosedException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        if (failure.getCause() instanceof QueryException violation) {
            failInput(violation);
        } else {
            LOGGER.debug("SQL connection from {} failed", socket.remoteAddress(), failure);
            var _ = context.close();
        }
    }

    private void sendOutput(ChannelFutureListener listener) {
        if (socket.isActive()) {
            // The copy is the one that Netty would make of a heap buffer.
            ByteBuf bytes = socket.alloc().ioBuffer(output.readableBytes()).writeBytes(output);
            var _ = socket.writeAndFlush(bytes).addListener(listener);
        }
        output = output.capacity() > MAX_RETAINED_OUTPUT_BYTES ? Unpooled.buffer() : output.clear();
    }

    private synchronized void failInput(RuntimeException failure) {
        inputFailure = failure;
        notifyAll();
    }

    private void addQueuedBytes(int byteCount) {
        queuedBytes += byteCount;
        socket.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
    }

    private static int estimateBytes(FrontendMessage message) {
        return message.getBody().length + MESSAGE_OVERHEAD_BYTES;
    }
}
