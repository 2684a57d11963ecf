package io.bullpen.dataflow.graph.output;

import io.bullpen.data.Position;
import io.bullpen.dataflow.memory.PageStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the encoded rows of a stage. Buffers are handed to the {@link PageStore} in the middle of the stage once they
 * are large, so the output of one step may exceed the memory.
 */
public final class OutputCollector {
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    /** The open buffers of all queries may take this fraction of a thread's share of the memory. */
    private static final int OPEN_DIVISOR = 8;

    private final PageStore store;
    private final CommittedOutputs committed;
    private final long maxOpenBytes;
    private final List<OutputBuffers> openOutputs = new ArrayList<>();
    private List<PagedChunk> chunks = new ArrayList<>();
    private long openBytes;
    private Position stepEnd = Position.BEGINNING;

    public OutputCollector(PageStore store, CommittedOutputs committed) {
        this.committed = committed;
        this.store = store;
        maxOpenBytes = store.getReservation().getThreadShareBytes() / OPEN_DIVISOR;
    }

    public void beginStep(Position end) {
        stepEnd = end;
    }

    boolean isStepCommitted(int queryId, int partitionCount) {
        return committed.coversStep(queryId, partitionCount, stepEnd);
    }

    OutgoingBuffer createBuffer() {
        return new OutgoingBuffer(store.getArrayPool());
    }

    void addOpenOutput(OutputBuffers output) {
        openOutputs.add(output);
    }

    /** Notes that {@code output} holds {@code length} bytes, and that its capacity has grown by {@code grownBytes}. */
    void onAppended(OutputBuffers output, long length, long grownBytes) {
        openBytes += grownBytes;
        if (openBytes > maxOpenBytes) {
            drainOutputs();
        } else if (length > Math.min(MAX_CHUNK_BYTES, maxOpenBytes / OPEN_DIVISOR)) {
            openOutputs.remove(output);
            openBytes -= output.drainChunks(store, chunks);
        }
    }

    /** Ends a stage. A query's errors may arise in any stage. */
    public List<PagedChunk> takeChunks() {
        drainOutputs();
        List<PagedChunk> taken = chunks;
        chunks = new ArrayList<>();
        return taken;
    }

    private void drainOutputs() {
        openOutputs.forEach(output -> output.drainChunks(store, chunks));
        openOutputs.clear();
        openBytes = 0;
    }
}
