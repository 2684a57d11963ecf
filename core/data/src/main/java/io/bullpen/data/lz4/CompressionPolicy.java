package io.bullpen.data.lz4;

/**
 * Decides for the blocks of one kind of records whether the library's search is worth its time, by sampling both compressors.
 * Thread-safe.
 */
public final class CompressionPolicy {
    /** Always searches. */
    public static final CompressionPolicy SMALLEST = new CompressionPolicy(Long.MAX_VALUE);

    private static final long SAMPLE_INTERVAL_BYTES = 4 << 20;

    /**
     * The search must save this fraction of the uncompressed bytes. It takes about 1.3 ns for each of those, and a stored byte
     * costs the client and three replicas about 6 ns. See journal/output-compression.md.
     */
    private static final double MIN_SAVED_FRACTION = 0.2;

    /** A sample counts for this many times its bytes, so that a small block does not decide for large ones. */
    private static final long SAMPLE_WEIGHT = SAMPLE_INTERVAL_BYTES / RecordBlock.MAX_BYTES;

    private long bytesUntilSample;
    private boolean searches = true;

    enum Method {
        SEARCH,
        COMPARE,
        BOTH
    }

    public CompressionPolicy() {
        this(0);
    }

    private CompressionPolicy(long bytesUntilSample) {
        this.bytesUntilSample = bytesUntilSample;
    }

    synchronized Method chooseMethod(int blockBytes) {
        bytesUntilSample -= blockBytes;
        if (bytesUntilSample < 0) {
            bytesUntilSample = SAMPLE_WEIGHT * blockBytes;
            return Method.BOTH;
        }
        return searches ? Method.SEARCH : Method.COMPARE;
    }

    /** Notes that the search has made a block of {@code blockBytes} smaller by {@code savedBytes}. */
    synchronized void addSample(int blockBytes, int savedBytes) {
        searches = savedBytes > MIN_SAVED_FRACTION * blockBytes;
    }
}
