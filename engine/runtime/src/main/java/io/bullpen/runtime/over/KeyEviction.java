package io.bullpen.runtime.over;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.state.StateStore;
import java.util.function.Supplier;

/** Frees the keys of an {@link OverState} that can affect no later result. Waiting for growth amortizes the copy of the others. */
final class KeyEviction {
    /** Fewer keys than this are not worth a search for expired ones. */
    static final int MIN_KEY_COUNT = 1 << 14;

    /** A few keys are worth that search once they are this large together. */
    private static final long MIN_BYTES = 4 << 20;

    private static final long KEYS_PER_LIVE_KEY = 4;

    private final PhysicalOperator.Over plan;
    private final BlockInput input;
    private final Supplier<StateStore> store;
    private final boolean keysExpire;
    private long thresholdKeyCount = MIN_KEY_COUNT;
    private long thresholdBytes = MIN_BYTES;

    KeyEviction(PhysicalOperator.Over plan, BlockInput input, Supplier<StateStore> store) {
        this.store = store;
        this.plan = plan;
        this.input = input;
        keysExpire = plan.getRetentionNanos() != Long.MAX_VALUE;
    }

    OverState createState() {
        return new OverState(plan, input, store);
    }

    /** Returns {@code state}, or a copy with only its live keys, which have new IDs. */
    OverState evictExpiredKeys(OverState state) {
        return evictExpiredKeys(state, /* keepsSource= */ true);
    }

    /** Unless {@code keepsSource}, a copy takes over the logs of {@code state}. */
    OverState evictExpiredKeys(OverState state, boolean keepsSource) {
        if (!keysExpire || (state.keys.size() < thresholdKeyCount && state.getRetainedBytes() < thresholdBytes)) {
            return state;
        }
        int[] liveKeyIds = state.listLiveKeys();
        OverState result = state;
        if (liveKeyIds.length <= state.keys.size() / 2) {
            result = createState();
            if (keepsSource) {
                result.copyStates(state, liveKeyIds);
            } else {
                result.moveStates(state, liveKeyIds);
            }
        }
        thresholdBytes = Math.max(MIN_BYTES, KEYS_PER_LIVE_KEY * result.getRetainedBytes());
        thresholdKeyCount = Math.max(MIN_KEY_COUNT, KEYS_PER_LIVE_KEY * liveKeyIds.length);
        return result;
    }
}
