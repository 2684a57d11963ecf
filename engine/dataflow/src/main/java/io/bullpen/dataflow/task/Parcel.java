package io.bullpen.dataflow.task;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.TaskGraph;
import java.util.List;

/**
 * What one stage of one task has produced for another task in a step.
 *
 * @param rows the input of the receiver's next stage
 * @param chunks the encoded rows of the outputs that the receiver writes
 */
public record Parcel(int sender, int receiver, ByteSlice rows, List<TaskGraph.OutputChunk> chunks) {
    static long countBytes(List<Parcel> parcels) {
        long byteCount = 0;
        for (Parcel parcel : parcels) {
            byteCount += parcel.rows.length();
            for (TaskGraph.OutputChunk chunk : parcel.chunks) {
                byteCount += chunk.records().length();
            }
        }
        return byteCount;
    }
}
