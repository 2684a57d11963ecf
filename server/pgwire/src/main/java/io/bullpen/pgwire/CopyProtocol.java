package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.Result;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** The data transfer of {@code COPY}, in both directions. */
final class CopyProtocol {
    /** Identifies the memory of received data, which the caller releases after the statement. */
    static final Object RESERVATION_KEY = new Object();

    private static final int MAX_INPUT_BYTES = 32 << 20;

    private CopyProtocol() {}

    static Result.Completion receiveData(MessageChannel channel, Result.CopyIn copy) throws InterruptedException {
        channel.write(BackendMessage.ofCopyInResponse(copy.columnCount()));
        channel.flush();
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        while (data.size() <= MAX_INPUT_BYTES) {
            FrontendMessage message = channel.readMessage();
            channel.getMemory().releaseBytes(message.getReservationKey());
            message.checkAccepted();
            switch (message.getType()) {
                case 'd' -> {
                    // The buffer doubles as it grows, and is copied at the end.
                    channel.getMemory().reserveIfLarge(RESERVATION_KEY, 3L * (data.size() + message.getBody().length));
                    data.writeBytes(message.getBody());
                }
                case 'c' -> {
                    return copy.loader().loadData(data.toByteArray());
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
        throw new QueryException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "COPY data exceeds %d MiB, so nothing was loaded; split the file".formatted(MAX_INPUT_BYTES >> 20));
    }

    static Result.Completion sendData(MessageChannel channel, Result.CopyOut copy) throws InterruptedException {
        channel.write(BackendMessage.ofCopyOutResponse(copy.columnCount()));
        copy.header().ifPresent(header -> channel.write(BackendMessage.ofCopyData(header)));
        long lineCount = 0;
        List<String> lines;
        do {
            channel.flush();
            lines = copy.lines().readBatch();
            for (String line : lines) {
                channel.awaitCapacity();
                channel.write(BackendMessage.ofCopyData(line));
            }
            lineCount += lines.size();
        } while (!lines.isEmpty());
        channel.write(BackendMessage.COPY_DONE);
        return new Result.Completion("COPY " + lineCount);
    }
}
