package io.bullpen.cluster.worker;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Sends bundles that no task receives, so that the links are open, and the codec and TLS compiled, before the first step. */
final class LinkWarmer {
    /** Generations are numbered from 1. */
    private static final TaskId ABSENT_TASK = new TaskId(0, 0, 0);

    /** The compiler needs about 15,000 calls, and a plan's warm-up has 130 steps. */
    private static final int BUNDLES_PER_STEP = 120;

    private static final int MAX_SLICE_BYTES = 32 << 10;

    private final BiConsumer<String, NodeMessage> sender;
    private final RandomGenerator random = new SplittableRandom(0);
    private final byte[] bytes = new byte[MAX_SLICE_BYTES];

    /** {@code sender} takes an address. */
    LinkWarmer(BiConsumer<String, NodeMessage> sender) {
        this.sender = sender;
    }

    /** Sends the bundles of one step, about 1 MB, to {@code addresses} in turn. */
    void sendBundles(List<String> addresses) {
        for (int index = 0; index < BUNDLES_PER_STEP; index++) {
            var bundle = new TaskMessage.Bundle(
                    index,
                    0,
                    random.nextInt(3),
                    0,
                    random.nextBoolean(),
                    random.nextBoolean(),
                    Stream.generate(this::createMessage)
                            .limit(random.nextInt(4))
                            .toList());
            sender.accept(
                    addresses.get(index % addresses.size()),
                    new NodeMessage.TaskEnvelope(ABSENT_TASK, 0, ABSENT_TASK, bundle));
        }
    }

    private ShuffleMessage createMessage() {
        List<OutputChunk> chunks = Stream.generate(() -> new OutputChunk(random.nextInt(1000), 0, 1, drawSlice()))
                .limit(random.nextInt(3))
                .toList();
        return new ShuffleMessage(0, 0, new StageMessage(drawSlice()), chunks);
    }

    private ByteSlice drawSlice() {
        return new ByteSlice(bytes, 0, (int) Math.pow(MAX_SLICE_BYTES, random.nextDouble()) - 1);
    }
}
