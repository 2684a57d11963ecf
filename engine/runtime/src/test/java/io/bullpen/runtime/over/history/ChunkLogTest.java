package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkCodec.CHUNK_ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.StateStore;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkLogTest {
    @Test
    void freesThePagesThatRareKeysShareWithAFrequentOne() {
        int rareKeyCount = 500;
        int chunksPerRareKey = 50;
        try (StateStore store = StateStore.createUnlimited()) {
            ChunkLog log = new ChunkLog(store.createLog());
            log.appendChunk(0, 0, 0, createChunk(0));
            for (int keyId = 1, number = 1; keyId <= rareKeyCount; keyId++) {
                log.appendChunk(keyId, 0, 0, createChunk(keyId));
                for (int i = 0; i < chunksPerRareKey; i++) {
                    log.appendChunk(0, number++, 1, createChunk(0));
                    log.discardChunks(0, number, 2, 1);
                }
            }
            assertThat(store.getResidentBytes()).isLessThan(3 << 20);
            ValueArray actual = createChunk(0);
            for (int keyId = 1; keyId <= rareKeyCount; keyId++) {
                log.readChunk(keyId, 0, actual);
                assertThat(actual.getWords()).isEqualTo(createChunk(keyId).getWords());
            }
        }
    }

    private static ValueArray createChunk(int seed) {
        ValueArray values = new ValueArray();
        values.reset(CHUNK_ROWS, false);
        System.arraycopy(new Random(seed).longs(CHUNK_ROWS).toArray(), 0, values.getWords(), 0, CHUNK_ROWS);
        return values;
    }
}
