package io.bullpen.limits;

import java.util.Arrays;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;

/** The time per cache line of 64 bytes, in 512 MiB of memory. */
@OperationsPerInvocation(MemoryCosts.LINES_PER_CALL)
public class MemoryCosts extends UnitCost {
    static final int LINES_PER_CALL = 1 << 10;
    private static final int LINE_COUNT = 1 << 23;
    private static final int WORDS_PER_LINE = 8;
    private static final int WORDS_PER_CALL = LINES_PER_CALL * WORDS_PER_LINE;

    private final long[] words = new long[LINE_COUNT * WORDS_PER_LINE];
    private long loadCount;
    private int blockStart;

    @Setup
    public void fillMemory() {
        Arrays.setAll(words, index -> index);
    }

    /** The latency of memory: each address depends on the previous load. */
    @Benchmark
    public long loadDependentLines() {
        long word = 0;
        for (int line = 0; line < LINES_PER_CALL; line++) {
            word = loadRandomLine(word + loadCount++);
        }
        return word;
    }

    /** Random access when the processor can overlap the cache misses, as in a loop that only prefetches. */
    @Benchmark
    public long loadIndependentLines() {
        long sum = 0;
        for (int line = 0; line < LINES_PER_CALL; line++) {
            sum += loadRandomLine(loadCount + line);
        }
        loadCount += LINES_PER_CALL;
        return sum;
    }

    @Benchmark
    public long loadSequentialLines() {
        int start = advanceBlock();
        long sum = 0;
        for (int line = 0; line < LINES_PER_CALL; line++) {
            sum += words[start + line * WORDS_PER_LINE];
        }
        return sum;
    }

    @Benchmark
    public void copyLines() {
        int start = advanceBlock();
        System.arraycopy(words, start, words, (start + words.length / 2) % words.length, WORDS_PER_CALL);
    }

    @Benchmark
    public void copyCachedLines() {
        System.arraycopy(words, 0, words, WORDS_PER_CALL, WORDS_PER_CALL);
    }

    private long loadRandomLine(long seed) {
        long hash = seed * 0x9E3779B97F4A7C15L;
        hash *= hash ^ (hash >>> 32);
        return words[((int) (hash >>> 40) & (LINE_COUNT - 1)) * WORDS_PER_LINE];
    }

    private int advanceBlock() {
        blockStart = (blockStart + WORDS_PER_CALL) % words.length;
        return blockStart;
    }
}
