package io.bullpen.simulation;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Runs a parser on seeded mutations of valid inputs, and fails if one makes the process allocate too much. */
public record Fuzzer(int seedCount, long maxAllocatedBytes) {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int MAX_MUTATIONS = 3;

    /** Extreme lengths and counts, as integers of either byte order and as varints. */
    private static final List<String> BOUNDARY_VALUES = List.of(
            "00",
            "ff",
            "7fff",
            "ffff",
            "00000000",
            "ffffffff",
            "7fffffff",
            "ffffff7f",
            "80000000",
            "20000020",
            "ffffff3f",
            "ffffffff07");

    /** Consumes one input. It returns normally if it accepts the input or rejects it in the intended way. */
    @FunctionalInterface
    public interface Target {
        /** Returns true if the input was accepted. */
        boolean parseInput(byte[] input) throws Exception;
    }

    /** Also fails unless {@code target} accepts every sample, and rejects some mutations. */
    public void runTarget(List<byte[]> samples, Target target) throws Exception {
        for (byte[] sample : samples) {
            if (!target.parseInput(sample)) {
                throw new AssertionError("the valid input %s was rejected"
                        .formatted(HexFormat.of().formatHex(sample)));
            }
        }
        boolean allAccepted = true;
        for (int seed = 0; seed < seedCount; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] input = samples.get(random.nextInt(samples.size()));
            for (int count = random.nextInt(MAX_MUTATIONS); count >= 0; count--) {
                input = mutateInput(input, random);
            }
            try {
                allAccepted &= parseWithinLimit(target, input);
            } catch (Exception | Error failure) {
                throw new AssertionError(
                        "seed %d failed on %s".formatted(seed, HexFormat.of().formatHex(input)), failure);
            }
        }
        if (allAccepted) {
            throw new AssertionError("all %d mutations were accepted".formatted(seedCount));
        }
    }

    private boolean parseWithinLimit(Target target, byte[] input) throws Exception {
        long initialBytes = THREADS.getTotalThreadAllocatedBytes();
        boolean accepted = target.parseInput(input);
        long allocatedBytes = THREADS.getTotalThreadAllocatedBytes() - initialBytes;
        if (allocatedBytes > maxAllocatedBytes) {
            throw new AssertionError(
                    "allocated %d bytes; expected at most %d".formatted(allocatedBytes, maxAllocatedBytes));
        }
        return accepted;
    }

    private static byte[] mutateInput(byte[] input, RandomGenerator random) {
        int start = random.nextInt(input.length + 1);
        byte[] inserted = switch (random.nextInt(4)) {
            case 0 -> new byte[0];
            case 1 -> new byte[] {(byte) random.nextInt()};
            case 2 -> Arrays.copyOfRange(input, random.nextInt(start + 1), start);
            default -> HexFormat.of().parseHex(BOUNDARY_VALUES.get(random.nextInt(BOUNDARY_VALUES.size())));
        };
        // Overwriting keeps the later fields aligned, so that the parser gets further.
        int end = Math.min(input.length, start + (random.nextInt(4) == 0 ? random.nextInt(9) : inserted.length));
        return ByteBuffer.allocate(start + inserted.length + input.length - end)
                .put(input, 0, start)
                .put(inserted)
                .put(input, end, input.length - end)
                .array();
    }
}
