package io.bullpen.dataflow.sink;

import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.environment.log.LogPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The output that one commit will cover. It keeps its pages until then, so that another writer can repeat an abandoned attempt. */
final class Transaction {
    final List<Entry> entries = new ArrayList<>();
    final CompletableFuture<Void> committed = new CompletableFuture<>();
    long byteCount;
    int stepCount;
    /** When the first results of a step that is still running were added. */
    long firstResultMillis = Long.MAX_VALUE;

    boolean storesReadPositions;
    boolean expedited;

    /** {@code chunk} is null for a late or rejected record. */
    record Entry(
            LogPartition partition, Page records, @Nullable PagedChunk chunk) {}

    void addEntry(Entry entry) {
        entries.add(entry);
        byteCount += entry.records().getLength();
    }

    boolean isEmpty() {
        return entries.isEmpty() && stepCount == 0 && !storesReadPositions;
    }

    /** Appends {@code later}, which is committed when this one is. */
    void addTransaction(Transaction later) {
        later.entries.forEach(this::addEntry);
        var _ = committed.thenAccept(later.committed::complete);
        stepCount += later.stepCount;
        storesReadPositions |= later.storesReadPositions;
        expedited = true;
    }

    /** Releases the results and errors of the queries that {@code queryFilter} accepts. */
    void discardQueries(IntPredicate queryFilter) {
        List<Entry> all = List.copyOf(entries);
        entries.clear();
        byteCount = 0;
        for (Entry entry : all) {
            if (entry.chunk() != null && queryFilter.test(entry.chunk().queryId())) {
                entry.records().release();
            } else {
                addEntry(entry);
            }
        }
    }

    List<PagedChunk> listChunks() {
        return entries.stream().map(Entry::chunk).filter(Objects::nonNull).toList();
    }

    void releasePages() {
        entries.forEach(entry -> entry.records().release());
    }
}
