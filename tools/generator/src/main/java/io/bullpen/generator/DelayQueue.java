package io.bullpen.generator;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Holds trades until the tick in which they are sent: a ring for the ordinary delays, and a map for longer ones. */
final class DelayQueue {
    private final TradeList[] ring;
    private final Map<Long, TradeList> distantBuckets = new HashMap<>();
    private long currentTick;
    private int currentSlot;

    DelayQueue(Duration maxOrdinaryDelay) {
        ring = Stream.generate(TradeList::new)
                .limit(maxOrdinaryDelay.toMillis() + 2)
                .toArray(TradeList[]::new);
    }

    TradeList getBucket(long sendTick) {
        if (sendTick - currentTick >= ring.length) {
            return distantBuckets.computeIfAbsent(sendTick, _ -> new TradeList());
        }
        int slot = currentSlot + (int) (sendTick - currentTick);
        return ring[slot < ring.length ? slot : slot - ring.length];
    }

    /** Passes the trades of the current tick to {@code consumer}, in event-time order, and advances one tick. */
    void drainTick(Consumer<TradeList> consumer) {
        TradeList distant = distantBuckets.remove(currentTick);
        if (distant != null) {
            consumer.accept(distant);
        }
        TradeList bucket = getBucket(currentTick);
        consumer.accept(bucket);
        bucket.clear();
        currentTick++;
        currentSlot = (currentSlot + 1) % ring.length;
    }
}
