package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The records that one stage has encoded in the current step, for consecutive outputs of one query. */
final class OutputBuffers {
    private final int queryId;
    private final int firstOutput;
    private final List<StepBuffer> buffers;
    private final ByteWriter[] writers;
    private final int[] rowCounts;
    private final List<OutputBuffers> openOutputs;
    private boolean open;

    /** Creates buffers that add themselves to {@code openOutputs} when they next need a {@link #drainChunks}. */
    OutputBuffers(int queryId, int firstOutput, int outputCount, List<OutputBuffers> openOutputs) {
        this.openOutputs = openOutputs;
        this.queryId = queryId;
        this.firstOutput = firstOutput;
        buffers = Stream.generate(StepBuffer::new).limit(outputCount).toList();
        writers = new ByteWriter[outputCount];
        rowCounts = new int[outputCount];
    }

    /** Returns the writer of each output. The caller reports what it appends to {@link #addRowCount}. */
    ByteWriter[] openWriters() {
        if (!open) {
            open = true;
            openOutputs.add(this);
            Arrays.setAll(writers, index -> buffers.get(index).getWriter());
        }
        return writers;
    }

    void addRowCount(int index, int rowCount) {
        rowCounts[index] += rowCount;
    }

    void drainChunks(List<TaskGraph.OutputChunk> chunks) {

        for (int index = 0; index < writers.length; index++) {
            ByteSlice records = buffers.get(index).takeBytes();
            if (rowCounts[index] > 0) {
                chunks.add(new TaskGraph.OutputChunk(queryId, firstOutput + index, rowCounts[index], records));
            }
        }
        Arrays.fill(writers, null);
        Arrays.fill(rowCounts, 0);
        open = false;
    }
}
