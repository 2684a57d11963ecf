package io.bullpen.dataflow.step;

import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** What some or all shards have sent to those of one task in one stage. The encoded rows wait in pages. */
final class StageInput {
    private final long step;
    private final int stage;
    private final List<Rows> rows = new ArrayList<>();
    private final List<Chunk> chunks = new ArrayList<>();
    private long byteCount;

    /** The input of shard {@code receiver}. {@code page} replaces {@code message} if the receiver is not expected to need it soon. */
    private record Rows(
            int sender,
            int receiver,
            StageMessage message,
            @Nullable Page page) {}

    private record Chunk(int sender, PagedChunk chunk) {}

    StageInput(long step, int stage) {
        this.step = step;
        this.stage = stage;
    }

    long getStep() {
        return step;
    }

    int getStage() {
        return stage;
    }

    long getByteCount() {
        return byteCount;
    }

    long countRowBytes() {
        return byteCount
                - chunks.stream()
                        .mapToLong(each -> each.chunk().records().getLength())
                        .sum();
    }

    /** Adds one round. {@code pages} takes the receiving shard. */
    void addMessages(List<ShuffleMessage> messages, IntFunction<PageStore> pages, boolean pagesRows) {
        for (ShuffleMessage message : messages) {
            PageStore store = pages.apply(message.receiver());
            if (!message.rows().isEmpty()) {
                rows.add(
                        pagesRows
                                ? new Rows(
                                        message.sender(),
                                        message.receiver(),
                                        StageMessage.EMPTY,
                                        store.addSlice(message.rows().requireEncoded()))
                                : new Rows(message.sender(), message.receiver(), message.rows(), null));
            }
            for (OutputChunk chunk : message.chunks()) {
                chunks.add(new Chunk(
                        message.sender(),
                        new PagedChunk(
                                chunk.queryId(), chunk.output(), chunk.rowCount(), store.addSlice(chunk.records()))));
            }
        }
        byteCount += ShuffleMessage.countBytes(messages);
    }

    void addInput(StageInput other) {
        rows.addAll(other.rows);
        chunks.addAll(other.chunks);
        byteCount += other.byteCount;
    }

    /** Passes on each chunk with its sending shard, in the order in which that has sent them. */
    void takeChunks(ObjIntConsumer<PagedChunk> receiver) {
        chunks.forEach(each -> receiver.accept(each.chunk(), each.sender()));
    }

    /** Returns the input of each of {@code receivers}, by sending shard. */
    Map<Integer, List<StageMessage>> takeRows(Set<Integer> receivers, int shardCount) {
        Map<Integer, List<StageMessage>> inputs = new TreeMap<>();
        receivers.forEach(
                receiver -> inputs.put(receiver, new ArrayList<>(Collections.nCopies(shardCount, StageMessage.EMPTY))));
        for (Rows each : rows) {
            Objects.requireNonNull(inputs.get(each.receiver()))
                    .set(
                            each.sender(),
                            each.page() == null
                                    ? each.message()
                                    : new StageMessage(each.page().takeBytes()));
        }
        return inputs;
    }

    void releasePages() {
        rows.stream().map(Rows::page).filter(Objects::nonNull).forEach(Page::release);
        chunks.forEach(each -> each.chunk().records().release());
    }
}
