package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.runtime.Step;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A task's readers, one for each stream. Each has its own buffer and stops fetching when that holds the rows of two steps,
 * so a stream that is ahead of the others waits in the log.
 */
public final class SourceReaders {
    private final List<SourceReader> readers;
    private final List<RowBuffer> buffers;

    public SourceReaders(List<SourceReader> readers) {
        this.readers = readers;
        buffers = readers.stream().map(SourceReader::getBuffer).toList();
    }

    public void onCatalog(Catalog catalog) {
        readers.forEach(reader -> reader.onCatalog(catalog));
    }

    /** Consumes no record until the catalog is newer than {@code version}. */
    public void holdRecords(long version) {
        readers.forEach(reader -> reader.holdRecords(version));
    }

    public void tryFetch() {
        readers.forEach(SourceReader::tryFetch);
    }

    /** Returns the lowest partition watermark, or {@code Long.MAX_VALUE} if this task reads no partition. */
    public long getWatermarkNanos() {
        return readers.stream().mapToLong(SourceReader::getWatermarkNanos).min().orElseThrow();
    }

    /** Returns the position below which each stream has at most about {@code rowCount} rows that no announced step covers. */
    public Position findLimit(int rowCount) {
        return buffers.stream()
                .map(buffer -> buffer.findLimit(rowCount))
                .reduce(Position::min)
                .orElseThrow();
    }

    /** Returns the lowest event time of a row that no step has released, or {@code Long.MAX_VALUE}. */
    public long findFirstTimeNanos() {
        return buffers.stream().mapToLong(RowBuffer::findFirstTimeNanos).min().orElseThrow();
    }

    public void onStepAnnounced(Position end) {
        readers.forEach(reader -> reader.onStepAnnounced(end));
    }

    /** Reads to the {@code end} of a step without waiting for a bound or a lead, because another copy has. It needs the step's catalog. */
    public void followStep(Position end) {
        readers.forEach(reader -> reader.setReleased(end));
        tryFetch();
    }

    /** Returns true if all rows below {@code end} have been read. */
    public boolean hasReadTo(Position end) {
        return readers.stream().allMatch(reader -> reader.hasReadTo(end));
    }

    /** Returns the rows of {@code step} for each stream. */
    public List<TaskGraph.SourceRows> releaseRows(Step step) {
        return buffers.stream().map(buffer -> buffer.releaseRows(step)).toList();
    }

    /** Returns where each partition must be read from to find every row at or above {@code released}. */
    public List<SourcePoint> advanceReplayPoints(Position released) {
        return readers.stream()
                .flatMap(reader -> reader.advanceReplayPoints(released).stream())
                .toList();
    }

    /** Returns how far each partition has been read, by partition ID. */
    public Map<Integer, ReadPosition> collectReadPositions() {
        Map<Integer, ReadPosition> positions = new TreeMap<>();
        readers.forEach(reader -> positions.putAll(reader.collectReadPositions()));
        return positions;
    }

    /** Checks the source against what the generation before a takeover has read. The sink must have taken over. */
    public void inheritPositions(Generation.Recovery recovery) {
        readers.forEach(reader -> reader.takeOver(recovery));
    }

    public List<TaskStatus.PartitionStatus> sampleStatus() {
        return readers.stream()
                .flatMap(reader -> reader.sampleStatus().stream())
                .toList();
    }

    public boolean hasPartitions() {
        return readers.stream().anyMatch(SourceReader::hasPartitions);
    }

    public long getFetchWaitMillis() {
        return readers.stream()
                .mapToLong(SourceReader::getFetchWaitMillis)
                .max()
                .orElseThrow();
    }

    public long getBufferedBytes() {
        return buffers.stream().mapToLong(RowBuffer::getBufferedBytes).sum();
    }

    /** Frees the pages of the buffers, from which no step takes rows any more. */
    public void closeBuffers() {
        buffers.forEach(RowBuffer::close);
    }

    public long getSpilledBytes() {
        return buffers.stream().mapToLong(RowBuffer::getSpilledBytes).sum();
    }
}
