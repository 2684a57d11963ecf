package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import net.jpountz.lz4.LZ4Factory;
/** Compresses the blocks of an {@link Lz4Payload} that consist of whole records. */
@FunctionalInterface
public interface BlockCompressor {
    /** Gives the output of a stock client, and also takes parts of records. */
    BlockCompressor LIBRARY = (_, source, target, targetStart) -> LZ4Factory.fastestInstance()
            .fastCompressor()
            .compress(source.array(), source.offset(), source.length(), target, targetStart);

    /** Writes an LZ4 block at {@code targetStart}, and returns its length. Whole records start at index 0 of their array. */
    int compressBlock(String topic, ByteSlice source, byte[] target, int targetStart);
}
