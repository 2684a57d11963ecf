package io.bullpen.session.read;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.ObjIntConsumer;

/** Decoded source rows that wait in memory for the step that contains them. */
final class PendingRows implements TaskGraph.SourceRows {
    private final StreamTable table;
    private final List<RowChunk> chunks = new ArrayList<>();
    private final Queue<RowChunk> stepChunks = new ArrayDeque<>();
    private final Vector[] batch;
    private final int[] selection = new int[Vector.BATCH_CAPACITY];
    private Step step = new Step(Position.BEGINNING, Position.BEGINNING, false);

    PendingRows(StreamTable table) {
        this.table = table;
        this.batch = new RowChunk(table).getColumns();
    }

    /** Returns a chunk with capacity for another row. */
    RowChunk openChunk() {
        if (chunks.isEmpty() || chunks.getLast().getRowCount() == Vector.BATCH_CAPACITY) {
            RowChunk chunk = new RowChunk(table);
            chunk.reset(Vector.BATCH_CAPACITY, chunks.isEmpty() ? chunk : chunks.getLast());
            chunks.add(chunk);
        }
        return chunks.getLast();
    }

    /** Adds the rows of one record that lie in {@code times}, and returns the highest time of all. */
    long addRecord(RowChunk staged, int rowCount, long sequence, int valueLength, TimeRange times) {
        long maxTimeNanos = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            long timeNanos = staged.getColumns()[table.timeColumnIndex()].getWords()[row];
            if (times.contains(timeNanos)) {
                addRow(staged, row, sequence + row, Math.max(valueLength / rowCount, Long.BYTES * batch.length));
            }
            maxTimeNanos = Math.max(maxTimeNanos, timeNanos);
        }
        return maxTimeNanos;
    }

    void addRow(RowChunk staged, int row, long sequence, int rowBytes) {
        RowChunk chunk = openChunk();
        chunk.acceptRow(chunk.copyRow(staged, row), sequence, rowBytes);
    }

    /** Removes all rows, and passes their batches to {@code target}. */
    void drainRows(ObjIntConsumer<Vector[]> target) {
        chunks.forEach(chunk -> target.accept(chunk.getColumns(), chunk.getRowCount()));
        chunks.clear();
    }

    long getByteCount() {
        return chunks.stream().mapToLong(RowChunk::getByteCount).sum();
    }

    /** Returns the lowest time of a pending row, or {@code Long.MAX_VALUE} if there is none. */
    long getMinTimeNanos() {
        return chunks.stream().mapToLong(RowChunk::getMinTimeNanos).min().orElse(Long.MAX_VALUE);
    }

    /** Selects the rows that {@link #loadBatch} returns. */
    void beginStep(Step nextStep) {
        step = nextStep;
        chunks.stream()
                .filter(chunk -> chunk.getMinTimeNanos() < step.end().timeNanos())
                .forEach(stepChunks::add);
    }

    @Override
    public int loadBatch() {
        for (RowChunk chunk = stepChunks.poll(); chunk != null; chunk = stepChunks.poll()) {
            int rowCount = chunk.releaseRows(step, selection);
            if (rowCount > 0) {
                for (int index = 0; index < batch.length; index++) {
                    batch[index].gather(chunk.getColumns()[index], selection, rowCount);
                }
                return rowCount;
            }
        }
        chunks.removeIf(chunk -> chunk.getMinTimeNanos() == Long.MAX_VALUE);
        return 0;
    }

    @Override
    public Vector getColumn(int index) {
        return batch[index];
    }
}
