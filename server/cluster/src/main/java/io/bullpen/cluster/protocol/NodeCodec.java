package io.bullpen.cluster.protocol;

import io.bullpen.catalog.Json;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.protocol.ShardMessage;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes node messages. Bundles have a binary header, and their rows are never copied; the few control messages are
 * JSON. Numbers are varints.
 *
 * <pre>
 * control: | 0 | JSON |
 * bundle:  | 1 | header length: int32 | header | the rows and records of all shuffle messages |
 * header:  | dataflow | generation | receiver | incarnation | sender: generation, index | step | sequencer | stage | round | relayed: byte | continued: byte | shuffle message* |
 * shuffle message:  | sender | receiver | row bytes | n | n x (query, output, row count, record bytes) |
 * </pre>
 */
public final class NodeCodec {
    private static final Json JSON = new Json(NodeMessage.class, TaskMessage.class, ShardMessage.class);
    private static final int CONTROL = 0;
    private static final int BUNDLE = 1;

    private NodeCodec() {}

    public static List<ByteSlice> encodeMessage(NodeMessage message) {
        return message
                        instanceof
                        NodeMessage.TaskEnvelope(
                                TaskId receiver,
                                long incarnation,
                                TaskId sender,
                                TaskMessage.Bundle bundle)
                ? encodeBundle(receiver, incarnation, sender, bundle)
                : List.of(ByteSlice.of(new byte[] {CONTROL}), JSON.encodeValue(message));
    }

    /** Throws a {@link RuntimeException} if {@code bytes} is not a message. */
    public static NodeMessage decodeMessage(ByteSlice bytes) {
        ByteReader source = new ByteReader(bytes);
        int kind = source.readByte();
        return switch (kind) {
            case CONTROL -> JSON.decodeValue(source.readBytes(source.getRemaining()), NodeMessage.class);
            case BUNDLE -> decodeBundle(new ByteReader(source.readBytes(source.readInt())), source);
            default -> throw new IllegalArgumentException("unknown message kind " + kind);
        };
    }

    private static List<ByteSlice> encodeBundle(
            TaskId receiver, long incarnation, TaskId sender, TaskMessage.Bundle bundle) {
        ByteWriter header = new ByteWriter();
        header.writeVarint(receiver.dataflowId());
        header.writeVarint(receiver.generation());
        header.writeVarint(receiver.index());
        header.writeVarint(incarnation);
        header.writeVarint(sender.generation());
        header.writeVarint(sender.index());
        header.writeVarint(bundle.step());
        header.writeVarint(bundle.sequencerNumber());
        header.writeVarint(bundle.stage());
        header.writeVarint(bundle.round());
        header.writeByte(bundle.relayed() ? 1 : 0);
        header.writeByte(bundle.continued() ? 1 : 0);
        List<ByteSlice> parts = new ArrayList<>();
        bundle.shuffleMessages().forEach(shuffleMessage -> encodeMessage(shuffleMessage, header, parts));
        ByteWriter prefix = new ByteWriter();
        prefix.writeByte(BUNDLE);
        prefix.writeInt(header.getLength());
        parts.addAll(0, List.of(prefix.toSlice(), header.toSlice()));
        return parts;
    }

    private static void encodeMessage(ShuffleMessage shuffleMessage, ByteWriter header, List<ByteSlice> body) {
        header.writeVarint(shuffleMessage.sender());
        header.writeVarint(shuffleMessage.receiver());
        ByteSlice rows = shuffleMessage.rows().requireEncoded();
        header.writeVarint(rows.length());
        body.add(rows);
        header.writeVarint(shuffleMessage.chunks().size());
        for (OutputChunk chunk : shuffleMessage.chunks()) {
            header.writeVarint(chunk.queryId());
            header.writeVarint(chunk.output());
            header.writeVarint(chunk.rowCount());
            header.writeVarint(chunk.records().length());
            body.add(chunk.records());
        }
    }

    private static NodeMessage decodeBundle(ByteReader header, ByteReader body) {
        TaskId receiver = new TaskId(header.readVarintAsInt(), header.readVarintAsInt(), header.readVarintAsInt());
        long incarnation = header.readVarint();
        TaskId sender = new TaskId(receiver.dataflowId(), header.readVarintAsInt(), header.readVarintAsInt());
        long step = header.readVarint();
        int sequencerNumber = header.readVarintAsInt();
        int stage = header.readVarintAsInt();
        int round = header.readVarintAsInt();
        boolean relayed = header.readByte() != 0;
        boolean continued = header.readByte() != 0;
        List<ShuffleMessage> shuffleMessages = new ArrayList<>();
        while (header.getRemaining() > 0) {
            shuffleMessages.add(decodeMessage(header, body));
        }
        return new NodeMessage.TaskEnvelope(
                receiver,
                incarnation,
                sender,
                new TaskMessage.Bundle(step, sequencerNumber, stage, round, relayed, continued, shuffleMessages));
    }

    private static ShuffleMessage decodeMessage(ByteReader header, ByteReader body) {
        int sender = header.readVarintAsInt();
        int receiver = header.readVarintAsInt();
        ByteSlice rows = body.readBytes(header.readVarintAsInt());
        List<OutputChunk> chunks = new ArrayList<>();
        for (int remaining = header.readVarintAsInt(); remaining > 0; remaining--) {
            chunks.add(new OutputChunk(
                    header.readVarintAsInt(),
                    header.readVarintAsInt(),
                    header.readVarintAsInt(),
                    body.readBytes(header.readVarintAsInt())));
        }
        return new ShuffleMessage(sender, receiver, new StageMessage(rows), chunks);
    }
}
