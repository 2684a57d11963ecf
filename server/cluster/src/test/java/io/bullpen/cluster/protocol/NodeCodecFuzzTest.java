package io.bullpen.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.protocol.CopyStatus;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.CpuSample;
import io.bullpen.simulation.Fuzzer;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeCodecFuzzTest {
    @Test
    void decodesOrRejectsMutatedMessages() throws Exception {
        TaskId task = new TaskId(1, 2, 3);
        ByteSlice rows = ByteSlice.ofUtf8("rows");
        Stream<NodeMessage> messages = Stream.of(
                new NodeMessage.TaskEnvelope(
                        task,
                        10,
                        new TaskId(1, 2, 4),
                        new TaskMessage.Bundle(
                                5,
                                2,
                                6,
                                1,
                                false,
                                true,
                                List.of(
                                        new ShuffleMessage(4, 3, new StageMessage(rows), List.of()),
                                        new ShuffleMessage(
                                                4,
                                                2,
                                                new StageMessage(rows),
                                                List.of(new OutputChunk(7, 8, 1, rows)))))),
                new NodeMessage.HoldRequest(task, 9, true, "coordinator:1"),
                new NodeMessage.Heartbeat(
                        new NodeMessage.WorkerIdentity("worker", 1, "worker:2", 3),
                        9,
                        true,
                        false,
                        List.of(new NodeMessage.SilentPeer("peer:3", true)),
                        0,
                        false,
                        false,
                        new CpuSample(6, 5, 4, 3, 2, 1),
                        List.of(),
                        List.of(new NodeMessage.GenerationFailure(1, 2, "failed", false, List.of("peer:3"))),
                        List.of(new CopyStatus(task, 2, Position.atTime(5), null, 0)),
                        List.of(new NodeMessage.FailedLink(task, task, "peer:3"))));

        new Fuzzer(20_000, 16 << 20)
                .runTarget(messages.map(NodeCodecFuzzTest::encodeMessage).toList(), NodeCodecFuzzTest::checkRoundTrip);
    }

    private static boolean checkRoundTrip(byte[] input) {
        NodeMessage message;
        try {
            message = NodeCodec.decodeMessage(ByteSlice.of(input));
        } catch (RuntimeException _) {
            return false;
        }
        byte[] canonical = encodeMessage(message);
        assertThat(encodeMessage(NodeCodec.decodeMessage(ByteSlice.of(canonical))))
                .isEqualTo(canonical);
        return true;
    }

    private static byte[] encodeMessage(NodeMessage message) {
        var output = new ByteArrayOutputStream();
        NodeCodec.encodeMessage(message).forEach(part -> output.write(part.array(), part.offset(), part.length()));
        return output.toByteArray();
    }
}
