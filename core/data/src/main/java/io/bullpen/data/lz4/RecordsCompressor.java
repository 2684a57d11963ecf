package io.bullpen.data.lz4;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;

/**
 * Compresses {@link io.bullpen.data.EncodedRecords} for their way to another worker. The result may stand for them wherever a log
 * writer takes records, because no record has a negative length. One thread uses an instance at a time.
 *
 * <pre>
 * | negated length of the records: int32 | blocks, as by {@link BlockCompressor} |
 * </pre>
 */
public final class RecordsCompressor {
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final RecordBlock block = new RecordBlock();
    private final BlockCompressor compressor = new BlockCompressor();
    private ByteWriter output = new ByteWriter();

    /** Returns the size of {@code records} without their compression, if they have one. */
    public static int getRecordBytes(ByteSlice records) {
        return isCompressed(records) ? -ByteReader.getInt(records.array(), records.offset()) : records.length();
    }

    /** Returns {@code records} without their compression, if they have one, and then in {@code buffer}. */
    public static ByteSlice decompressRecords(ByteSlice records, ByteWriter buffer) {
        if (!isCompressed(records)) {
            return records;
        }
        int length = getRecordBytes(records);
        buffer.setLength(0);
        BlockCompressor.decompressBlocks(
                new ByteSlice(records.array(), records.offset() + Integer.BYTES, records.length() - Integer.BYTES),
                buffer.reserve(length),
                length);
        buffer.setLength(length);
        return buffer.toSlice();
    }

    /** Returns at least one uncompressed record in an array of their own. */
    public ByteSlice compressRecords(ByteSlice records, CompressionPolicy policy) {
        output.setLength(0);
        output.writeInt(-records.length());
        int end = records.offset() + records.length();
        for (int index = records.offset(); index < end; ) {
            int blockEnd = listRecords(records.array(), index, end);
            while (index < blockEnd) {
                index += block.appendBytes(records.array(), index, blockEnd - index);
                compressor.compressBlock(block, policy, output);
                block.clear();
            }
        }
        ByteSlice compressed = ByteSlice.of(output.toSlice().copyBytes());
        output = output.getLength() > MAX_KEPT_BYTES ? new ByteWriter() : output;
        return compressed;
    }

    private static boolean isCompressed(ByteSlice records) {
        return records.length() > Integer.BYTES && ByteReader.getInt(records.array(), records.offset()) < 0;
    }

    /** Gives the block the entries of the next records that fit it, or of one large record, and returns the index after those. */
    private int listRecords(byte[] source, int start, int end) {
        int[] entries = block.getEntries();
        int count = 0;
        int length = 0;
        while (start + length < end) {
            int body = length + Integer.BYTES;
            int recordEnd = body + ByteReader.getInt(source, start + length);
            if (recordEnd > RecordBlock.MAX_BYTES && count > 0) {
                break;
            }
            entries[count++] = RecordBlock.toEntry(body, source[start + body]);
            length = recordEnd;
        }
        block.setSize(count, 0);
        return start + length;
    }
}
