package io.bullpen.broker.wal;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.common.Uuid;

/**
 * The bytes that one append wrote at {@code position} of the segment file that starts at {@code baseOffset}.
 *
 * <pre>
 * | body length: 4 | CRC32C of body: 4 | topic ID: 16 | partition: 4 | base offset: 8 | position: 4 | records |
 * </pre>
 */
record WalEntry(Uuid topicId, int partition, long baseOffset, int position, ByteBuffer records) {
    private static final int PREFIX_BYTES = 8;
    private static final int ADDRESS_BYTES = 32;

    byte[] encodeBytes() {
        int bodyLength = ADDRESS_BYTES + records.remaining();
        ByteBuffer entry = ByteBuffer.allocate(PREFIX_BYTES + bodyLength)
                .position(PREFIX_BYTES)
                .putLong(topicId.getMostSignificantBits())
                .putLong(topicId.getLeastSignificantBits())
                .putInt(partition)
                .putLong(baseOffset)
                .putInt(position)
                .put(records.duplicate());
        return entry.rewind()
                .putInt(bodyLength)
                .putInt(computeChecksum(entry.slice(PREFIX_BYTES, bodyLength)))
                .array();
    }

    /** Returns empty at the end of {@code input}, and at an entry that is incomplete or damaged. */
    static Optional<WalEntry> readNext(InputStream input) throws IOException {
        ByteBuffer prefix = ByteBuffer.wrap(input.readNBytes(PREFIX_BYTES));
        int bodyLength = prefix.remaining() == PREFIX_BYTES ? prefix.getInt() : 0;
        if (bodyLength < ADDRESS_BYTES) {
            return Optional.empty();
        }
        ByteBuffer body = ByteBuffer.wrap(input.readNBytes(bodyLength));
        if (body.remaining() < bodyLength || computeChecksum(body) != prefix.getInt()) {
            return Optional.empty();
        }
        return Optional.of(new WalEntry(
                new Uuid(body.getLong(), body.getLong()), body.getInt(), body.getLong(), body.getInt(), body.slice()));
    }

    int getEncodedLength() {
        return PREFIX_BYTES + ADDRESS_BYTES + records.remaining();
    }

    private static int computeChecksum(ByteBuffer body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body.duplicate());
        return (int) checksum.getValue();
    }
}
