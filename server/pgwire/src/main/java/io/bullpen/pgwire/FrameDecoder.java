package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.StatementMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Splits the client's bytes into messages, and refuses an oversized one before buffering it.
 *
 * <pre>
 * | type: byte, absent until after the startup message | length: int32, including itself | body |
 * </pre>
 */
final class FrameDecoder extends ByteToMessageDecoder {
    private static final int MAX_STARTUP_BYTES = 10_000;
    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    private final StatementMemory memory;

    /** Identifies the reservation of the message that is arriving. */
    private @Nullable Object reservationKey;

    private int bytesToSkip;
    private boolean started;
    private boolean failed;
    private volatile boolean largeMessagesAllowed;

    FrameDecoder(StatementMemory memory) {
        this.memory = memory;
    }

    /** Lifts the size limit that applies to a client before it has authenticated. */
    void allowLargeMessages() {
        largeMessagesAllowed = true;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (failed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        if (bytesToSkip > 0) {
            int byteCount = Math.min(bytesToSkip, input.readableBytes());
            input.skipBytes(byteCount);
            bytesToSkip -= byteCount;
            return;
        }
        int typeBytes = started ? 1 : 0;
        if (input.readableBytes() < typeBytes + Integer.BYTES) {
            return;
        }
        int length = input.getInt(input.readerIndex() + typeBytes);
        checkLength(length);
        char type = started ? (char) input.getUnsignedByte(input.readerIndex()) : FrontendMessage.UNTYPED;
        Object key = Objects.requireNonNullElseGet(reservationKey, Object::new);
        try {
            // COPY reserves the copies of its data itself.
            memory.reserveIfLarge(key, type == 'd' ? length : StatementMemory.BYTES_PER_CHARACTER * length);
        } catch (QueryException refusal) {
            input.skipBytes(typeBytes + Integer.BYTES);
            bytesToSkip = length - Integer.BYTES;
            output.add(FrontendMessage.ofRefused(type, refusal));
            return;
        }
        reservationKey = key;
        if (input.readableBytes() < typeBytes + length) {
            return;
        }
        input.skipBytes(typeBytes + Integer.BYTES);
        reservationKey = null;
        started = true;
        byte[] body = new byte[length - Integer.BYTES];
        input.readBytes(body);
        output.add(new FrontendMessage(type, body, key));
    }

    private void checkLength(int length) {
        int minLength = started ? Integer.BYTES : 2 * Integer.BYTES;
        int maxLength = started && largeMessagesAllowed ? MAX_MESSAGE_BYTES : MAX_STARTUP_BYTES;
        if (length < minLength || length > maxLength) {
            failed = true;
            throw new QueryException(
                    SqlState.PROTOCOL_VIOLATION,
                    "PostgreSQL protocol message has length %d; expected %d to %d bytes"
                            .formatted(length, minLength, maxLength));
        }
    }
}
