package io.bullpen.generator.options;

import java.util.List;
import java.util.stream.IntStream;

/** The part of a feed that this process writes, and the number of threads that write it. */
public record Sharding(int instanceIndex, int instanceCount, int threadCount) {
    public Sharding {
        Ranges.checkRange("instance count", instanceCount, 1, Integer.MAX_VALUE);
        Ranges.checkRange("instance index", instanceIndex, 0, instanceCount - 1);
        Ranges.checkRange("thread count", threadCount, 1, 1024);
    }

    /** Returns the parallelism of a feed's only instance. */
    public static Sharding ofThreads(int threadCount) {
        return new Sharding(0, 1, threadCount);
    }

    /** Returns the partitions of each thread that has any. */
    public List<int[]> assignPartitions(int partitionCount) {
        return IntStream.range(0, threadCount)
                .mapToObj(thread -> IntStream.range(0, partitionCount)
                        .filter(partition -> partition % instanceCount == instanceIndex
                                && partition / instanceCount % threadCount == thread)
                        .toArray())
                .filter(partitions -> partitions.length > 0)
                .toList();
    }
}
