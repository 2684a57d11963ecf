package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/** Builds the part of a record batch that follows its header, for one batch after another. */
sealed interface BatchPayload permits BatchPayload.Uncompressed, Lz4Payload {
    /** The largest block that the header of an LZ4 frame declares. It fits in the processor's cache. */
    int BLOCK_BYTES = 64 << 10;

    /** Returns the buffer to which the caller may append framed records. */
    ByteWriter getFramedRecords();

    /** Returns the size of the framed records that wait for {@link #finishBlock}. */
    int getPendingBytes();

    void finishBlock();

    /** Returns the current length, in which records that are not yet compressed count in full. */
    int getLength();

    /** Returns the payload, which is valid until the next call of any method. */
    ByteSlice finishPayload();

    /** The framed records as they are. */
    final class Uncompressed implements BatchPayload {
        private final ByteWriter records = new ByteWriter();

        @Override
        public ByteWriter getFramedRecords() {
            return records;
        }

        @Override
        public int getPendingBytes() {
            return 0;
        }

        @Override
        public void finishBlock() {}

        @Override
        public int getLength() {
            return records.getLength();
        }

        @Override
        public ByteSlice finishPayload() {
            ByteSlice payload = records.toSlice();
            records.setLength(0);
            return payload;
        }
    }
}
