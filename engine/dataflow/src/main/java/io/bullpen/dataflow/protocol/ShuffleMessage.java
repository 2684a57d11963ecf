package io.bullpen.dataflow.protocol;

import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import java.util.List;

/**
 * What one stage of shard {@code sender} has produced for shard {@code receiver} in a step.
 *
 * @param rows the input of the receiver's next stage
 * @param chunks the encoded rows of the outputs whose writer shard is the receiver
 */
public record ShuffleMessage(int sender, int receiver, StageMessage rows, List<OutputChunk> chunks) {
    public static long countBytes(List<ShuffleMessage> shuffleMessages) {
        long byteCount = 0;
        for (ShuffleMessage shuffleMessage : shuffleMessages) {
            byteCount += shuffleMessage.rows.getByteCount();
            for (OutputChunk chunk : shuffleMessage.chunks) {
                byteCount += chunk.records().length();
            }
        }
        return byteCount;
    }
}
