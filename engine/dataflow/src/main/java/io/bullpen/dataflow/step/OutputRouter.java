package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.ShardMap;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.data.lz4.RecordsCompressor;
import io.bullpen.dataflow.graph.StoppedQueries;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.plan.physical.StandingQuery;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Addresses the output of one shard's stages, compresses what another worker writes, and drops the encoded rows that an earlier generation committed. */
public final class OutputRouter {
    /** The header of the compressed form takes about what fewer rows would save. */
    private static final int MIN_COMPRESSED_ROWS = 2;

    private static final ThreadLocal<RecordsCompressor> COMPRESSORS = ThreadLocal.withInitial(RecordsCompressor::new);

    private final int shard;
    private final PageStore pages;
    private final ShardMap shards;
    private final long maxStepBytes;
    private final OutputPositions committed;
    private final StoppedQueries stoppedQueries;

    /** The writer shard of each output, from the error output on. Deriving one walks the query's plan. */
    private final Map<Integer, int[]> writersByQuery = new HashMap<>();

    private final Map<Integer, CompressionPolicy> policiesByQuery = new HashMap<>();

    public OutputRouter(
            int shard,
            PageStore pages,
            ShardMap shards,
            OutputPositions committed,
            long maxStepBytes,
            StoppedQueries stoppedQueries) {
        this.stoppedQueries = stoppedQueries;
        this.shard = shard;
        this.pages = pages;
        this.shards = shards;
        this.maxStepBytes = maxStepBytes;
        this.committed = committed;
    }

    /** Sees each chunk that is to be written, and returns the one to pass on. */
    interface ChunkRecorder {
        PagedChunk recordChunk(PagedChunk chunk, boolean hasLocalWriter);
    }

    /** Returns what this shard has to send of {@code output}, of the step up to {@code end}. The chunks of a {@code repeated} output have been routed before. */
    OutgoingMessages routeOutput(
            TaskGraph.StageOutput output, Position end, Catalog catalog, boolean repeated, ChunkRecorder recorder) {
        if (writersByQuery.size() > catalog.queries().size()) {
            writersByQuery.keySet().retainAll(catalog.queries().keySet());
            policiesByQuery.keySet().retainAll(catalog.queries().keySet());
        }
        var outgoing = new OutgoingMessages(shard, output.messages(), maxStepBytes);
        stoppedQueries.getPendingReasons().forEach((queryId, reason) -> addStop(outgoing, queryId, reason));
        for (PagedChunk chunk : output.chunks()) {
            QueryEntry entry = Objects.requireNonNull(catalog.queries().get(chunk.queryId()));
            Optional<QueryFailure> failure = catalog.findFailure(entry.topic());
            // No step spans a committed position or an output start, so a step is written whole or not at all.
            if (end.isAbove(committed.getPosition(chunk.queryId(), chunk.output()))
                    && end.isAbove(Position.atTime(entry.outputStartNanos()))
                    && (failure.isEmpty()
                            || !failure.get().coversStep(chunk.queryId(), chunk.output(), end)
                            || catalog.isCompletedBefore(failure.get(), entry))) {
                int writer = getWriters(entry.query())[chunk.output() - StandingQuery.ERROR_OUTPUT];
                if (shards.getTask(writer) == shards.getTask(shard)) {
                    outgoing.addLocalChunk(recorder.recordChunk(chunk, /* hasLocalWriter= */ true));
                } else {
                    outgoing.addChunk(
                            writer,
                            recorder.recordChunk(repeated ? chunk : compressChunk(chunk), /* hasLocalWriter= */ false),
                            chunk.records().getLength());
                }
            } else {
                chunk.records().release();
            }
        }
        return outgoing;
    }

    /** Any output can lack rows of a stopped query, and may arrive before that of earlier stages, so each tells all tasks. */
    private void addStop(OutgoingMessages outgoing, int queryId, String reason) {
        for (int task = 0; task < shards.getTaskCount(); task++) {
            var chunk = new PagedChunk(queryId, PagedChunk.STOP_OUTPUT, 0, Page.of(ByteSlice.ofUtf8(reason)));
            if (task == shards.getTask(shard)) {
                outgoing.addLocalChunk(chunk);
            } else {
                shards.listShards(task).stream().limit(1).forEach(receiver -> outgoing.addChunk(receiver, chunk, 0));
            }
        }
    }

    /** Error records stay as they are, because their writer reads their reasons. */
    private PagedChunk compressChunk(PagedChunk chunk) {
        if (chunk.output() == StandingQuery.ERROR_OUTPUT || chunk.rowCount() < MIN_COMPRESSED_ROWS) {
            return chunk;
        }
        ByteSlice compressed = COMPRESSORS
                .get()
                .compressRecords(
                        chunk.records().readBytes(),
                        policiesByQuery.computeIfAbsent(chunk.queryId(), _ -> new CompressionPolicy()));
        chunk.records().release();
        return new PagedChunk(chunk.queryId(), chunk.output(), chunk.rowCount(), pages.addPage(compressed));
    }

    private int[] getWriters(StandingQuery query) {
        return writersByQuery.computeIfAbsent(
                query.id(),
                _ -> IntStream.range(StandingQuery.ERROR_OUTPUT, query.partitionCount())
                        .map(output -> query.getWriterShard(output, shards.getShardCount()))
                        .toArray());
    }
}
