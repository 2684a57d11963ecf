package io.bullpen.cluster.protocol;

import io.bullpen.catalog.Json;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.task.TaskId;
import io.bullpen.dataflow.task.TaskMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes node messages. Rows have a binary header and are never copied; the few control messages are JSON.
 *
 * <pre>
 * control:     | 0 | JSON |
 * stage input: | 1 | dataflow | generation | receiver | sender | step | stage | rows |
 * sink input:  | 2 | dataflow | generation | receiver | sender | step | n | n x (query, output, rows, bytes) | records |
 * counts:      | 3 (sent) or 4 (expected) | dataflow | generation | receiver | sender | step | stage | count per task |
 * </pre>
 */
public final class NodeCodec {
    private static final Json JSON = new Json(NodeMessage.class, TaskMessage.class);
    private static final int CONTROL = 0;
    private static final int STAGE_INPUT = 1;
    private static final int SINK_INPUT = 2;
    private static final int SENT_COUNTS = 3;
    private static final int EXPECTED_COUNTS = 4;

    private NodeCodec() {}

    public static List<ByteSlice> encodeMessage(NodeMessage message) {
        return switch (message) {
            case NodeMessage.TaskEnvelope(TaskId receiver, int sender, TaskMessage.StageInput input) -> {
                ByteWriter header = writeHeader(STAGE_INPUT, receiver, sender, input.step());
                header.writeVarint(input.stage());
                yield List.of(header.toSlice(), input.rows());
            }
            case NodeMessage.TaskEnvelope(TaskId receiver, int sender, TaskMessage.SinkInput input) ->
                encodeChunks(writeHeader(SINK_INPUT, receiver, sender, input.step()), input.chunks());
            case NodeMessage.TaskEnvelope(TaskId receiver, int sender, TaskMessage.SentCounts counts) ->
                encodeCounts(
                        writeHeader(SENT_COUNTS, receiver, sender, counts.step()),
                        counts.stage(),
                        counts.countsByReceiver());
            case NodeMessage.TaskEnvelope(TaskId receiver, int sender, TaskMessage.ExpectedCounts counts) ->
                encodeCounts(
                        writeHeader(EXPECTED_COUNTS, receiver, sender, counts.step()),
                        counts.stage(),
                        counts.countsByReceiver());
            default -> List.of(ByteSlice.of(new byte[] {CONTROL}), JSON.encodeValue(message));
        };
    }

    /** Throws a {@link RuntimeException} if {@code bytes} is not a message. */
    public static NodeMessage decodeMessage(ByteSlice bytes) {
        ByteReader source = new ByteReader(bytes);
        int kind = source.readByte();
        if (kind == CONTROL) {
            return JSON.decodeValue(source.readBytes(source.getRemaining()), NodeMessage.class);
        }
        TaskId receiver = new TaskId(source.readVarintAsInt(), source.readVarintAsInt(), source.readVarintAsInt());
        int sender = source.readVarintAsInt();
        long step = source.readVarint();
        TaskMessage message = switch (kind) {
            case STAGE_INPUT ->
                new TaskMessage.StageInput(step, source.readVarintAsInt(), source.readBytes(source.getRemaining()));
            case SINK_INPUT -> new TaskMessage.SinkInput(step, decodeChunks(source));
            case SENT_COUNTS -> new TaskMessage.SentCounts(step, source.readVarintAsInt(), decodeCounts(source));
            case EXPECTED_COUNTS ->
                new TaskMessage.ExpectedCounts(step, source.readVarintAsInt(), decodeCounts(source));
            default -> throw new IllegalArgumentException("unknown message kind " + kind);
        };
        return new NodeMessage.TaskEnvelope(receiver, sender, message);
    }

    private static ByteWriter writeHeader(int kind, TaskId receiver, int sender, long step) {
        ByteWriter header = new ByteWriter();
        header.writeByte(kind);
        header.writeVarint(receiver.dataflowId());
        header.writeVarint(receiver.generation());
        header.writeVarint(receiver.index());
        header.writeVarint(sender);
        header.writeVarint(step);
        return header;
    }

    private static List<ByteSlice> encodeCounts(ByteWriter header, int stage, int[] counts) {
        header.writeVarint(stage);
        for (int count : counts) {
            header.writeVarint(count);
        }
        return List.of(header.toSlice());
    }

    private static int[] decodeCounts(ByteReader source) {
        int[] counts = new int[source.getRemaining()];
        int taskCount = 0;
        while (source.getRemaining() > 0) {
            counts[taskCount++] = source.readVarintAsInt();
        }
        return Arrays.copyOf(counts, taskCount);
    }

    private static List<ByteSlice> encodeChunks(ByteWriter header, List<TaskGraph.OutputChunk> chunks) {
        header.writeVarint(chunks.size());
        for (TaskGraph.OutputChunk chunk : chunks) {
            header.writeInt(chunk.queryId());
            header.writeInt(chunk.output());
            header.writeInt(chunk.rowCount());
            header.writeInt(chunk.records().length());
        }
        return Stream.concat(Stream.of(header.toSlice()), chunks.stream().map(TaskGraph.OutputChunk::records))
                .toList();
    }

    private static List<TaskGraph.OutputChunk> decodeChunks(ByteReader source) {
        ByteReader table =
                new ByteReader(source.readBytes(Math.multiplyExact(source.readVarintAsInt(), 4 * Integer.BYTES)));
        List<TaskGraph.OutputChunk> chunks = new ArrayList<>();
        while (table.getRemaining() > 0) {
            chunks.add(new TaskGraph.OutputChunk(
                    table.readInt(), table.readInt(), table.readInt(), source.readBytes(table.readInt())));
        }
        return chunks;
    }
}
