package io.bullpen.limits;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Setup;

/** The time per value of a cached column. The values are prices with four decimals, so a varint has 3 or 4 bytes. */
@OperationsPerInvocation(ValueCosts.ROW_COUNT)
public class ValueCosts extends UnitCost {
    static final int ROW_COUNT = 16_384;

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] prices =
            LongStream.generate(() -> drawPrice(random)).limit(ROW_COUNT).toArray();
    private final int[] rowIndexes = random.ints(ROW_COUNT, 1, ROW_COUNT).toArray();
    private final long[] results = new long[ROW_COUNT];
    private final byte[] varints = new byte[ROW_COUNT * Long.BYTES];

    static long drawPrice(SplittableRandom random) {
        return (long) (50_000 * Math.pow(100, random.nextDouble()));
    }

    /** Writes {@code value} as Avro and Kafka do, and returns the offset after it. */
    static int writeVarint(byte[] target, int offset, long value) {
        long bits = (value << 1) ^ (value >> 63);
        for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
            target[offset++] = (byte) (bits | 0x80);
        }
        target[offset] = (byte) bits;
        return offset + 1;
    }

    @Setup
    public void prepareVarints() {
        encodeVarints();
    }

    @Benchmark
    public void gatherValues() {
        for (int row = 0; row < ROW_COUNT; row++) {
            results[row] = prices[rowIndexes[row]];
        }
    }

    @Benchmark
    public void divideValues() {
        for (int row = 0; row < ROW_COUNT; row++) {
            results[row] = prices[row] / rowIndexes[row];
        }
    }

    @Benchmark
    public int encodeVarints() {
        int offset = 0;
        for (long price : prices) {
            offset = writeVarint(varints, offset, price);
        }
        return offset;
    }

    @Benchmark
    public void decodeVarints() {
        int offset = 0;
        for (int row = 0; row < ROW_COUNT; row++) {
            long bits = varints[offset] & 0x7F;
            for (int shift = 7; varints[offset++] < 0; shift += 7) {
                bits |= (varints[offset] & 0x7FL) << shift;
            }
            results[row] = (bits >>> 1) ^ -(bits & 1);
        }
    }
}
