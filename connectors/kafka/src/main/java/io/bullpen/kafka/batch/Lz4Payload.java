package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Writes each payload as an LZ4 frame, into a reused buffer; the library's streams allocate 128 KB for each frame.
 *
 * <pre>
 * | header: 7 | (block length: int32, top bit set if not compressed | block)* | 0: int32 |
 * </pre>
 */
final class Lz4Payload implements BatchPayload {
    /** The magic number, independent blocks without checksums, 64 KB per block, and the checksum of those flags. */
    private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

    private static final int UNCOMPRESSED_FLAG = 1 << 31;

    /** Fewer records do not pay for a block of their own, so they are compressed together with the next ones. */
    private static final int MIN_ADJACENT_RECORDS = 100;

    private static final int MIN_LIBRARY_BYTES = RecordBlock.MAX_BYTES / 2;

    /** At this many topics, the choices are discarded and sampled again. */
    private static final int MAX_TOPIC_COUNT = 1 << 14;

    private final LZ4Compressor libraryCompressor = LZ4Factory.fastestInstance().fastCompressor();
    private final AdjacentRecordCompressor adjacentCompressor = new AdjacentRecordCompressor();
    private final Map<String, CompressorChoice> choicesByTopic = new HashMap<>();

    /** The records that follow the contents of {@link #frame}, and that the library will compress. */
    private final ByteWriter pending = new ByteWriter();

    private final ByteWriter frame = new ByteWriter();

    /** The choice for which {@link #pending} is a sample. */
    private @Nullable CompressorChoice sampledChoice;

    Lz4Payload() {
        frame.writeBytes(HEADER, 0, HEADER.length);
    }

    @Override
    public ByteWriter getFramedRecords() {
        return pending;
    }

    @Override
    public void appendBlock(RecordBlock block, String topic) {
        if (block.recordCount >= MIN_ADJACENT_RECORDS && AdjacentRecordCompressor.canCompress(block)) {
            if (tryAppendAdjacent(block, getChoice(topic))) {
                return;
            }
        } else if (sampledChoice != null) {
            compressPending();
        }
        block.frameRecords(pending);
        if (pending.getLength() >= MIN_LIBRARY_BYTES) {
            compressPending();
        }
    }

    @Override
    public int getLength() {
        return frame.getLength() + pending.getLength();
    }

    @Override
    public ByteSlice finishPayload() {
        compressPending();
        frame.writeInt(0);
        ByteSlice payload = frame.toSlice();
        frame.setLength(HEADER.length);
        return payload;
    }

    private CompressorChoice getChoice(String topic) {
        if (choicesByTopic.size() == MAX_TOPIC_COUNT) {
            choicesByTopic.clear();
        }
        return choicesByTopic.computeIfAbsent(topic, _ -> new CompressorChoice());
    }

    /** Returns false if the library has to compress {@code block}, by choice or as a sample. */
    private boolean tryAppendAdjacent(RecordBlock block, CompressorChoice choice) {
        if (choice.isSampleDue()) {
            if (sampledChoice == null) {
                compressPending();
                sampledChoice = choice;
            }
            choice.addSampledBlock(block.recordCount, Integer.BYTES + compressAdjacent(block));
            return false;
        }
        choice.countUnsampledBlock(block.recordCount);
        if (!choice.prefersAdjacent()) {
            return false;
        }
        compressPending();
        keepBlock(compressAdjacent(block));
        return true;
    }

    private void compressPending() {
        int previousLength = frame.getLength();
        for (int start = 0; start < pending.getLength(); start += RecordBlock.MAX_BYTES) {
            int length = Math.min(RecordBlock.MAX_BYTES, pending.getLength() - start);
            int compressedLength = compressByLibrary(start, length);
            if (compressedLength < length) {
                keepBlock(compressedLength);
            } else {
                frame.writeInt(length | UNCOMPRESSED_FLAG);
                frame.writeBytes(pending.getArray(), start, length);
            }
        }
        pending.setLength(0);
        if (sampledChoice != null) {
            sampledChoice.finishSample(frame.getLength() - previousLength);
            sampledChoice = null;
        }
    }

    private int compressAdjacent(RecordBlock block) {
        byte[] target = reserveBlock(block.getMaxFramedBytes() + AdjacentRecordCompressor.OVERRUN_BYTES);
        return adjacentCompressor.compressBlock(block, target, frame.getLength() + Integer.BYTES);
    }

    private int compressByLibrary(int start, int length) {
        return libraryCompressor.compress(
                pending.getArray(), start, length, reserveBlock(length), frame.getLength() + Integer.BYTES);
    }

    private byte[] reserveBlock(int uncompressedLength) {
        return frame.reserve(Integer.BYTES + libraryCompressor.maxCompressedLength(uncompressedLength));
    }

    /** Adds the block that a compressor has last written after the end of the frame. */
    private void keepBlock(int compressedLength) {
        frame.writeInt(compressedLength);
        frame.setLength(frame.getLength() + compressedLength);
    }
}
