package io.bullpen.dataflow.graph.output;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.memory.PageStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The records that one stage has encoded in the current step, for consecutive outputs of one query. */
public final class OutputBuffers {
    private final int queryId;
    private final int firstOutput;
    private final List<OutgoingBuffer> buffers;
    private final ByteWriter[] writers;
    private final int[] rowCounts;
    private final OutputCollector collector;
    private boolean open;
    private long reportedCapacity;

    public OutputBuffers(int queryId, int firstOutput, int outputCount, OutputCollector collector) {
        this.collector = collector;
        this.queryId = queryId;
        this.firstOutput = firstOutput;
        buffers = Stream.generate(collector::createBuffer).limit(outputCount).toList();
        writers = new ByteWriter[outputCount];
        rowCounts = new int[outputCount];
    }

    /** Returns true if the query's records of the current step would be dropped. These buffers must be those of its results. */
    boolean isStepCommitted() {
        return collector.isStepCommitted(queryId, writers.length);
    }

    /** Returns the writer of each output. The caller reports what it appends to {@link #addRowCount} and {@link #finishAppending}. */
    ByteWriter[] openWriters() {
        if (!open) {
            open = true;
            collector.addOpenOutput(this);
            Arrays.setAll(writers, index -> buffers.get(index).getWriter());
        }
        return writers;
    }

    void addRowCount(int index, int rowCount) {
        rowCounts[index] += rowCount;
    }

    /** Ends the use of the writers that {@link #openWriters} returned. */
    void finishAppending() {
        long length = 0;
        long grownBytes = -reportedCapacity;
        for (ByteWriter writer : writers) {
            length += writer.getLength();
            grownBytes += writer.getArray().length;
        }
        reportedCapacity += grownBytes;
        collector.onAppended(this, length, grownBytes);
    }

    /** Moves the records to {@code chunks}, and returns the capacity that the buffers had. */
    long drainChunks(PageStore store, List<PagedChunk> chunks) {
        long capacity = reportedCapacity;
        reportedCapacity = 0;

        for (int index = 0; index < writers.length; index++) {
            ByteSlice records = buffers.get(index).takeBytes();
            if (rowCounts[index] > 0) {
                chunks.add(new PagedChunk(queryId, firstOutput + index, rowCounts[index], store.addBuffer(records)));
            }
        }
        Arrays.fill(writers, null);
        Arrays.fill(rowCounts, 0);
        open = false;
        return capacity;
    }
}
