package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A message from the client, with a read position. Reading beyond its end is a protocol violation. */
final class FrontendMessage {
    /** The type of the messages that have no type byte: startup, encryption and cancel requests. */
    static final char UNTYPED = 0;

    private final char type;
    private final byte[] body;
    private final ByteBuffer buffer;
    private final Object reservationKey;
    private @Nullable QueryException refusal;

    FrontendMessage(char type, byte[] body) {
        this(type, body, new Object());
    }

    FrontendMessage(char type, byte[] body, Object reservationKey) {
        this.reservationKey = reservationKey;
        this.type = type;
        this.body = body;
        this.buffer = ByteBuffer.wrap(body);
    }

    /** Returns a message whose body was discarded for lack of memory. */
    static FrontendMessage ofRefused(char type, QueryException refusal) {
        FrontendMessage message = new FrontendMessage(type, new byte[0], refusal);
        message.refusal = refusal;
        return message;
    }

    void checkAccepted() {
        if (refusal != null) {
            throw refusal;
        }
    }

    Object getReservationKey() {
        return reservationKey;
    }

    static String decodeUtf8(byte[] bytes) {
        return decodeUtf8(bytes, 0, bytes.length);
    }

    private static String decodeUtf8(byte[] bytes, int offset, int length) {
        // The strict decoder needs three more copies, so it runs only if a byte may have been replaced.
        String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
        if (text.indexOf('\uFFFD') < 0) {
            return text;
        }
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes, offset, length))
                    .toString();
        } catch (CharacterCodingException _) {
            throw new QueryException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "text is not valid UTF-8; set the client encoding to UTF8");
        }
    }

    char getType() {
        return type;
    }

    byte[] getBody() {
        return body;
    }

    boolean hasRemaining() {
        return buffer.hasRemaining();
    }

    /** Moves the read position back to the start. */
    void rewind() {
        buffer.rewind();
    }

    char readByte() {
        return (char) Byte.toUnsignedInt(requireBytes(Byte.BYTES).get());
    }

    int readUnsignedShort() {
        return Short.toUnsignedInt(requireBytes(Short.BYTES).getShort());
    }

    int readInt() {
        return requireBytes(Integer.BYTES).getInt();
    }

    long readLong() {
        return requireBytes(Long.BYTES).getLong();
    }

    String readString() {
        int start = buffer.position();
        int length = 0;
        while (readByte() != 0) {
            length++;
        }
        return decodeUtf8(body, start, length);
    }

    /** Reads a length-prefixed value; length -1 is SQL NULL. */
    byte @Nullable [] readValue() {
        int length = readInt();
        if (length == -1) {
            return null;
        }
        requireBytes(length);
        byte[] value = new byte[length];
        buffer.get(value);
        return value;
    }

    /** Reads a 16-bit count, then that many elements. {@code elementReader} receives the index of each. */
    <T> List<T> readList(IntFunction<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int index = 0, count = readUnsignedShort(); index < count; index++) {
            elements.add(elementReader.apply(index));
        }
        return elements;
    }

    private ByteBuffer requireBytes(int byteCount) {
        if (byteCount < 0 || byteCount > buffer.remaining()) {
            throw new QueryException(
                    SqlState.PROTOCOL_VIOLATION,
                    "message has a field of %d bytes, but %d bytes remain".formatted(byteCount, buffer.remaining()));
        }
        return buffer;
    }
}
