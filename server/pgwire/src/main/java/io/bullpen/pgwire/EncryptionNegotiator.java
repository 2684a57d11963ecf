package io.bullpen.pgwire;

import io.bullpen.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the encryption requests that precede the startup message, then leaves the pipeline. A client may also begin
 * with the TLS handshake, as a standby does. Bytes that follow an accepted request go to the TLS handler, so plain text
 * cannot be injected into the session.
 */
final class EncryptionNegotiator extends ByteToMessageDecoder {
    // A request is its length, 8, and a code.
    private static final long TLS_REQUEST = (8L << Integer.SIZE) | 80_877_103;
    private static final long GSS_REQUEST = (8L << Integer.SIZE) | 80_877_104;
    private static final int MAX_REFUSALS = 2;
    private static final byte TLS_HANDSHAKE_RECORD = 22;

    private static final AttributeKey<Boolean> REFUSED = AttributeKey.valueOf("bullpen.encryption_refused");

    private final @Nullable Credentials credentials;
    private int refusalCount;

    EncryptionNegotiator(@Nullable Credentials credentials) {
        this.credentials = credentials;
    }

    static boolean hasRefusedRequest(Channel socket) {
        return socket.hasAttr(REFUSED);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!input.isReadable(Long.BYTES)) {
            return;
        }
        long request = input.getLong(input.readerIndex());
        if (credentials != null && input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            startTls(context, credentials);
        } else if (credentials != null && request == TLS_REQUEST) {
            answerRequest(context, input, 'S');
            startTls(context, credentials);
        } else if ((request == TLS_REQUEST || request == GSS_REQUEST) && refusalCount < MAX_REFUSALS) {
            refusalCount++;
            context.channel().attr(REFUSED).set(true);
            answerRequest(context, input, 'N');
        } else {
            context.pipeline().remove(this);
        }
    }

    private void startTls(ChannelHandlerContext context, Credentials serverCredentials) {
        context.pipeline().replace(this, "tls", new SslHandler(serverCredentials.createServerEngine()));
    }

    private static void answerRequest(ChannelHandlerContext context, ByteBuf input, char answer) {
        input.skipBytes(Long.BYTES);
        var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(answer));
    }
}
