package io.bullpen.kafka.batch;

import java.util.Map;
import io.bullpen.data.ByteSlice;
import java.util.HashMap;
/**
 * Uses {@link RecordCompressor} for the topics that it suits. It is twice as fast as the library, but misses repetitions
 * at varying offsets, so both compress a sample of the blocks. See journal/output-compression.md.
 */
public final class AdaptiveCompressor implements BlockCompressor {
    /** The time saved grows with the uncompressed size, so the output may grow by this fraction of that size. */
    private static final int MAX_GROWTH_DIVISOR = 8;

    /** The bytes between two samples of a topic, for each byte of a sample. */
    private static final int SAMPLING_INTERVAL = 100;

    /** At this size all choices are discarded, so that those of deleted topics do not accumulate. */
    private static final int MAX_TOPIC_COUNT = 10_000;

    private final RecordCompressor recordCompressor = new RecordCompressor();
    private final Map<String, Choice> choicesByTopic = new HashMap<>();

    private static final class Choice {
        boolean usesLibrary;
        int bytesUntilSample;
    }

    @Override
    public int compressBlock(String topic, ByteSlice source, byte[] target, int targetStart) {
        if (choicesByTopic.size() == MAX_TOPIC_COUNT) {
            choicesByTopic.clear();
        }
        Choice choice = choicesByTopic.computeIfAbsent(topic, _ -> new Choice());
        choice.bytesUntilSample -= source.length();
        if (choice.bytesUntilSample >= 0) {
            return choice.usesLibrary
                    ? LIBRARY.compressBlock(topic, source, target, targetStart)
                    : recordCompressor.compressBlock(source.array(), source.length(), target, targetStart);
        }
        int recordLength = recordCompressor.compressBlock(source.array(), source.length(), target, targetStart);
        int libraryLength = LIBRARY.compressBlock(topic, source, target, targetStart);
        choice.usesLibrary = recordLength - libraryLength > source.length() / MAX_GROWTH_DIVISOR;
        choice.bytesUntilSample = SAMPLING_INTERVAL * source.length();
        return libraryLength;
    }
}
