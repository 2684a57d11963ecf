package io.bullpen.kafka.batch;

/**
 * Decides for one topic whether {@link AdjacentRecordCompressor} is good enough. It is more than twice as fast as the
 * library, but its ratio depends on the data, so a sample of the blocks is compressed by both.
 */
final class CompressorChoice {
    private static final double MAX_SIZE_FACTOR = 1.125;

    /** The records between two samples, for each record of a sample. */
    private static final int SAMPLING_INTERVAL = 100;

    /** The weight of earlier samples. */
    private static final double DECAY = 0.75;

    private double adjacentBytes;
    private double libraryBytes;
    private int recordsUntilSample;
    private int sampledRecordCount;

    /** Returns true until {@link #finishSample}. A sample spans all blocks that the library compresses together. */
    boolean isSampleDue() {
        return recordsUntilSample <= 0;
    }

    void addSampledBlock(int recordCount, int adjacentLength) {
        sampledRecordCount += recordCount;
        adjacentBytes += adjacentLength;
    }

    void finishSample(int libraryLength) {
        adjacentBytes *= DECAY;
        libraryBytes = (libraryBytes + libraryLength) * DECAY;
        recordsUntilSample = SAMPLING_INTERVAL * sampledRecordCount;
        sampledRecordCount = 0;
    }

    void countUnsampledBlock(int recordCount) {
        recordsUntilSample -= recordCount;
    }

    boolean prefersAdjacent() {
        return adjacentBytes <= MAX_SIZE_FACTOR * libraryBytes;
    }
}
