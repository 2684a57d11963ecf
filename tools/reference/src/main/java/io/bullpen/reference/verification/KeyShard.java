package io.bullpen.reference.verification;

import io.bullpen.data.Hashing;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The record keys that one pass compares, of a query whose state exceeds the heap. Any thread may call it. */
final class KeyShard implements Predicate<@Nullable String> {
    static final int MIN_SHARD_COUNT = 4;
    private static final int MAX_SHARD_COUNT = 64;

    /** With fewer keys, it is not their number that fills the heap. */
    private static final int MIN_DIVISIBLE_KEY_COUNT = 64;

    private final int index;
    private final int shardCount;
    private final Set<Long> firstKeyHashes = ConcurrentHashMap.newKeySet();

    KeyShard(int index, int shardCount) {
        this.index = index;
        this.shardCount = shardCount;
    }

    @Override
    public boolean test(@Nullable String key) {
        long hash = Hashing.mixWord(Objects.hashCode(key));
        boolean included = Math.floorMod(hash, shardCount) == index;
        if (included && firstKeyHashes.size() < MIN_DIVISIBLE_KEY_COUNT) {
            firstKeyHashes.add(hash);
        }
        return included;
    }

    boolean isLast() {
        return index == shardCount - 1;
    }

    boolean isDivisible() {
        return shardCount < MAX_SHARD_COUNT && firstKeyHashes.size() >= MIN_DIVISIBLE_KEY_COUNT;
    }
}
