package io.bullpen.dataflow.step;

import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a shard still has to send of one stage's output. The first round has the rows for the next stage. */
final class OutgoingMessages {
    private final int sender;
    private final long maxRoundBytes;

    /** Is low enough that a shard to which all others send receives a few steps' worth in a round. */
    private final long maxMessageBytes;

    private final Map<Integer, Deque<PagedChunk>> chunksByWriter = new HashMap<>();
    private final List<PagedChunk> localChunks = new ArrayList<>();
    private List<StageMessage> messages;
    private long byteCount;

    OutgoingMessages(int sender, List<StageMessage> messages, long maxStepBytes) {
        this.sender = sender;
        this.messages = messages;
        maxRoundBytes = 2 * maxStepBytes;
        maxMessageBytes = (long) Math.ceil(maxStepBytes / Math.sqrt(messages.size()));
        messages.forEach(message -> byteCount += message.getByteCount());
    }

    /** The chunk counts with the {@code recordBytes} that it had before its compression, which its stage had to hold. */
    void addChunk(int writer, PagedChunk chunk, int recordBytes) {
        chunksByWriter.computeIfAbsent(writer, _ -> new ArrayDeque<>()).addLast(chunk);
        byteCount += recordBytes;
    }

    /** Adds a chunk that the sender's own task writes, which takes part in no round. */
    void addLocalChunk(PagedChunk chunk) {
        localChunks.add(chunk);
        byteCount += chunk.records().getLength();
    }

    /** Releases the chunks that have not been sent. */
    void releaseChunks() {
        localChunks.forEach(chunk -> chunk.records().release());
        chunksByWriter
                .values()
                .forEach(chunks -> chunks.forEach(chunk -> chunk.records().release()));
    }

    int getSender() {
        return sender;
    }

    List<PagedChunk> getLocalChunks() {
        return localChunks;
    }

    /** Returns the bytes of all rounds. */
    long getByteCount() {
        return byteCount;
    }

    boolean hasChunks() {
        return !chunksByWriter.isEmpty();
    }

    /** Returns the shards that get chunks in later rounds. */
    Set<Integer> listWriters() {
        return chunksByWriter.keySet();
    }

    void discardChunks() {
        chunksByWriter
                .values()
                .forEach(chunks -> chunks.forEach(chunk -> chunk.records().release()));
        chunksByWriter.clear();
    }

    /** Returns the next round of all of {@code output}. */
    static List<ShuffleMessage> takeRounds(List<OutgoingMessages> output) {
        List<ShuffleMessage> shuffleMessages = new ArrayList<>();
        output.forEach(ofShard -> shuffleMessages.addAll(ofShard.takeRound()));
        return shuffleMessages;
    }

    /** Returns one shuffle message for each shard that receives something in the next round. */
    private List<ShuffleMessage> takeRound() {
        List<ShuffleMessage> shuffleMessages = new ArrayList<>();
        long freeBytes = maxRoundBytes;
        for (int offset = 0; offset < messages.size(); offset++) {
            // Each sender begins with another receiver, so that their rounds do not all fill the same one.
            int receiver = (sender + offset) % messages.size();
            List<OutputChunk> chunks = takeChunks(receiver, Math.min(freeBytes, maxMessageBytes));
            if (!messages.get(receiver).isEmpty() || !chunks.isEmpty()) {
                shuffleMessages.add(new ShuffleMessage(sender, receiver, messages.get(receiver), chunks));
            }
            for (OutputChunk chunk : chunks) {
                freeBytes -= chunk.records().length();
            }
        }
        messages = Collections.nCopies(messages.size(), StageMessage.EMPTY);
        return shuffleMessages;
    }

    /** Takes chunks until they reach {@code maxBytes}. */
    private List<OutputChunk> takeChunks(int writer, long maxBytes) {
        Deque<PagedChunk> queue = chunksByWriter.get(writer);
        if (queue == null) {
            return List.of();
        }
        List<OutputChunk> chunks = new ArrayList<>();
        for (long takenBytes = 0; takenBytes < maxBytes && !queue.isEmpty(); ) {
            chunks.add(queue.removeFirst().takeChunk());
            takenBytes += chunks.getLast().records().length();
        }
        if (queue.isEmpty()) {
            chunksByWriter.remove(writer);
        }
        return chunks;
    }
}
