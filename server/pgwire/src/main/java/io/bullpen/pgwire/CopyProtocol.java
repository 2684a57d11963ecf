package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data transfer of {@code COPY}, in both directions. */
final class CopyProtocol {
    /** Identifies the memory of the last chunk of data, which the caller releases after the statement. */
    static final Object RESERVATION_KEY = new Object();

    private CopyProtocol() {}

    static Result.Completion receiveData(MessageChannel channel, Result.CopyIn copy) throws InterruptedException {
        channel.write(BackendMessage.ofCopyInResponse(copy.columnCount()));
        channel.flush();
        return copy.loader().loadData(() -> readChunk(channel));
    }

    private static byte @Nullable [] readChunk(MessageChannel channel) throws InterruptedException {
        while (true) {
            FrontendMessage message = channel.readMessage();
            channel.getMemory().releaseBytes(message.getReservationKey());
            message.checkAccepted();
            switch (message.getType()) {
                case 'd' -> {
                    channel.getMemory().reserveIfLarge(RESERVATION_KEY, message.getBody().length);
                    return message.getBody();
                }
                case 'c' -> {
                    return null;
                }
                case 'f' ->
                    throw new QueryException(
                            SqlState.QUERY_CANCELED, "the client aborted COPY: " + message.readString());
                case 'H', 'S' -> {
                    // Drivers send Flush or Sync after Execute before they know that the statement is a COPY.
                }
                default ->
                    throw new QueryException(
                            SqlState.PROTOCOL_VIOLATION,
                            "unexpected message type '%c' during COPY".formatted(message.getType()));
            }
        }
    }

    static Result.Completion sendData(MessageChannel channel, Result.CopyOut copy) throws InterruptedException {
        channel.write(BackendMessage.ofCopyOutResponse(copy.columnCount()));
        copy.header().ifPresent(header -> channel.write(BackendMessage.ofCopyData(header)));
        long lineCount = 0;
        List<String> lines;
        do {
            channel.flush();
            lines = copy.lines().readBatch(channel.createReceiver(BackendMessage::ofCopyData));
            for (String line : lines) {
                channel.awaitCapacity();
                channel.write(BackendMessage.ofCopyData(line));
            }
            lineCount += lines.size();
        } while (!lines.isEmpty());
        channel.write(BackendMessage.COPY_DONE);
        return new Result.Completion("COPY " + lineCount);
    }

    static Result.Completion sendFile(MessageChannel channel, Result.CopyFile copy) throws InterruptedException {
        channel.write(BackendMessage.ofBinaryCopyOutResponse(copy.columnCount()));
        for (List<byte[]> parts = copy.parts().readBatch();
                !parts.isEmpty();
                parts = copy.parts().readBatch()) {
            for (byte[] part : parts) {
                channel.awaitCapacity();
                channel.write(BackendMessage.ofCopyData(part));
            }
        }
        channel.write(BackendMessage.COPY_DONE);
        return new Result.Completion("COPY " + copy.rowCount().getAsLong());
    }
}
