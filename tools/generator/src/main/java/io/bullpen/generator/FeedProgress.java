package io.bullpen.generator;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Live counts of what the log has acknowledged to one generator, summed over its streams. Any thread may read them. */
public final class FeedProgress {
    private final AtomicLongArray tradeCounts;
    private final AtomicLongArray heartbeatCounts;
    private final AtomicLong byteCount = new AtomicLong();
    private final AtomicLong maxLagMillis = new AtomicLong();

    FeedProgress(int partitionCount) {
        tradeCounts = new AtomicLongArray(partitionCount);
        heartbeatCounts = new AtomicLongArray(partitionCount);
    }

    public long getTradeCount() {
        return IntStream.range(0, tradeCounts.length())
                .mapToLong(tradeCounts::get)
                .sum();
    }

    public long getTradeCount(int partition) {
        return tradeCounts.get(partition);
    }

    /** Returns the number of trades and heartbeats. */
    public long getRecordCount(int partition) {
        return tradeCounts.get(partition) + heartbeatCounts.get(partition);
    }

    /** Returns the encoded size of the trades before compression. */
    public long getByteCount() {
        return byteCount.get();
    }

    /** Returns the longest time by which a paced feed has been behind its schedule. */
    public long getMaxLagMillis() {
        return maxLagMillis.get();
    }

    void addTrades(int[] countsByPartition, long encodedBytes) {
        for (int partition = 0; partition < countsByPartition.length; partition++) {
            tradeCounts.addAndGet(partition, countsByPartition[partition]);
        }
        byteCount.addAndGet(encodedBytes);
    }

    void addHeartbeats(int[] partitions) {
        Arrays.stream(partitions).forEach(heartbeatCounts::incrementAndGet);
    }

    void recordLag(long lagMillis) {
        maxLagMillis.accumulateAndGet(lagMillis, Math::max);
    }
}
