package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.session.value.WireType;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A message to the client. The constants and factories have the names that the protocol gives the messages. */
@FunctionalInterface
interface BackendMessage {
    BackendMessage AUTHENTICATION_OK = of('R', body -> body.writeInt(0));
    BackendMessage PARSE_COMPLETE = of('1', _ -> {});
    BackendMessage BIND_COMPLETE = of('2', _ -> {});
    BackendMessage CLOSE_COMPLETE = of('3', _ -> {});
    BackendMessage NO_DATA = of('n', _ -> {});
    BackendMessage PORTAL_SUSPENDED = of('s', _ -> {});
    BackendMessage EMPTY_QUERY_RESPONSE = of('I', _ -> {});
    BackendMessage COPY_DONE = of('c', _ -> {});

    void encode(ByteBuf output);

    static BackendMessage ofNegotiateProtocolVersion(int version, List<String> unknownOptions) {
        return of('v', body -> {
            body.writeInt(version).writeInt(unknownOptions.size());
            unknownOptions.forEach(option -> writeString(body, option));
        });
    }

    static BackendMessage ofAuthenticationSasl(String mechanism) {
        return ofAuthentication(10, mechanism + "\0\0");
    }

    static BackendMessage ofAuthenticationSaslContinue(String challenge) {
        return ofAuthentication(11, challenge);
    }

    static BackendMessage ofAuthenticationSaslFinal(String signature) {
        return ofAuthentication(12, signature);
    }

    static BackendMessage ofBackendKeyData(long cancelKey) {
        return of('K', body -> body.writeLong(cancelKey));
    }

    static BackendMessage ofParameterStatus(String name, String value) {
        return of('S', body -> {
            writeString(body, name);
            writeString(body, value);
        });
    }

    static BackendMessage ofReadyForQuery(boolean inTransactionBlock, boolean failed) {
        char blockStatus = failed ? 'E' : 'T';
        return of('Z', body -> body.writeByte(inTransactionBlock ? blockStatus : 'I'));
    }

    static BackendMessage ofCommandComplete(String tag) {
        return of('C', body -> writeString(body, tag));
    }

    static BackendMessage ofParameterDescription(List<WireType> types) {
        return of('t', body -> {
            body.writeShort(types.size());
            types.forEach(type -> body.writeInt(type.getOid()));
        });
    }

    static BackendMessage ofRowDescription(RowFormat format) {
        return of('T', format::writeDescription);
    }

    static BackendMessage ofDataRow(RowFormat format, List<@Nullable Object> row) {
        return of('D', body -> format.writeRow(body, row));
    }

    static BackendMessage ofCopyInResponse(int columnCount) {
        return ofCopyResponse('G', columnCount);
    }

    static BackendMessage ofCopyOutResponse(int columnCount) {
        return ofCopyResponse('H', columnCount);
    }

    static BackendMessage ofBinaryCopyOutResponse(int columnCount) {
        return of('H', body -> {
            body.writeByte(1).writeShort(columnCount);
            IntStream.range(0, columnCount).forEach(_ -> body.writeShort(1));
        });
    }

    static BackendMessage ofCopyData(byte[] bytes) {
        return of('d', body -> body.writeBytes(bytes));
    }

    static BackendMessage ofCopyData(String line) {
        return of('d', body -> body.writeBytes(line.getBytes(StandardCharsets.UTF_8)));
    }

    static BackendMessage ofNotice(String message) {
        return ofReport('N', "NOTICE", "00000", message, 0);
    }

    static BackendMessage ofError(QueryException error) {
        return ofErrorResponse("ERROR", error);
    }

    /** Returns the error after which the server closes the connection. */
    static BackendMessage ofFatalError(QueryException error) {
        return ofErrorResponse("FATAL", error);
    }

    /** Writes a null-terminated string. An error message may quote data that contains the terminator. */
    static void writeString(ByteBuf output, String text) {
        output.writeCharSequence(text.replace("\0", "\\0"), StandardCharsets.UTF_8);
        output.writeByte(0);
    }

    private static BackendMessage ofAuthentication(int code, String data) {
        return of('R', body -> body.writeInt(code).writeCharSequence(data, StandardCharsets.UTF_8));
    }

    private static BackendMessage ofErrorResponse(String severity, QueryException error) {
        return ofReport(
                'E', severity, error.getState().getCode(), String.valueOf(error.getMessage()), error.getPosition());
    }

    private static BackendMessage ofReport(char type, String severity, String code, String message, int position) {
        return of(type, body -> {
            writeString(body, "S" + severity);
            writeString(body, "V" + severity);
            writeString(body, "C" + code);
            if (message.equals(PreparedCommand.CHANGED_COLUMNS_MESSAGE)) {
                // JDBC and asyncpg prepare the statement again when the error names this routine of PostgreSQL.
                writeString(body, "RRevalidateCachedQuery");
            }
            writeString(body, "M" + message);
            if (position > 0) {
                writeString(body, "P" + position);
            }
            body.writeByte(0);
        });
    }

    private static BackendMessage ofCopyResponse(char type, int columnCount) {
        // Zero is the text format, for the whole operation and for each column.
        return of(type, body -> body.writeByte(0).writeShort(columnCount).writeZero(columnCount * Short.BYTES));
    }

    private static BackendMessage of(char type, Consumer<ByteBuf> bodyWriter) {
        return output -> {
            int lengthIndex = output.writeByte(type).writerIndex();
            bodyWriter.accept(output.writeInt(0));
            output.setInt(lengthIndex, output.writerIndex() - lengthIndex);
        };
    }
}
