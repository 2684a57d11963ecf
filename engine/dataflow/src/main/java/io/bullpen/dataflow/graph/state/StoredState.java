package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.state.StateFileFormat.EntryHeader;
import io.bullpen.dataflow.graph.state.StateFileFormat.SectionHeader;
import io.bullpen.dataflow.graph.state.legacy.SnapshotChain;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.PageFile;
import io.bullpen.state.StateRestorer;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** The state that one shard has stored: in one state file, or in the consecutive ones of formats 1 to 3. */
public final class StoredState {
    private final StateRestorer restorer;
    private final int shardIndex;
    private final int shardCount;
    private final Map<StateSpace, StoredKeys> keysBySpace = new HashMap<>();
    private final Map<String, NodeState> pagedStates = new LinkedHashMap<>();
    private Map<String, SnapshotChain> chains = Map.of();
    private int fileCount;

    /** Opens in {@code store} the state of the shard {@code shardIndex} of {@code shardCount}. */
    public StoredState(StateStore store, int shardIndex, int shardCount) {
        restorer = new StateRestorer(store);
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
    }

    /** Runs {@code loader}. While that finds no room, the largest node of {@code shardStates} is discarded, and it runs again. */
    public static void loadPages(Runnable loader, List<StoredState> shardStates) {
        try {
            loader.run();
        } catch (MemoryExhaustedException exhaustion) {
            Map<String, Long> bytesByName = new LinkedHashMap<>();
            shardStates.forEach(stored -> stored.pagedStates.forEach((name, state) -> {
                if (state instanceof NodeState.Paged paged) {
                    bytesByName.merge(name, paged.getLiveBytes(), Long::sum);
                }
            }));
            String largestName = bytesByName.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .orElseThrow(() -> exhaustion)
                    .getKey();
            shardStates.forEach(stored -> stored.pagedStates.computeIfPresent(largestName, (_, state) -> {
                state.release();
                return new NodeState.Discarded(exhaustion);
            }));
            loadPages(loader, shardStates);
        }
    }

    /** Reads and releases the next state file, and returns this state. The pages that it names are missing at first. */
    public StoredState addFile(PageList file) {
        Map<String, SnapshotChain> previousChains = chains;
        chains = new LinkedHashMap<>();
        for (long offset = 0; offset < file.getLength(); ) {
            SectionHeader section = SectionHeader.readHeader(file, offset);
            offset = section.entryOffset();
            for (int count = section.entryCount(); count > 0; count--) {
                offset = addEntry(file, EntryHeader.readHeader(file, offset), previousChains);
            }
        }
        chains.values().forEach(SnapshotChain::retain);
        previousChains.values().forEach(SnapshotChain::release);
        file.releaseBefore(file.getLength());
        fileCount++;
        return this;
    }

    /** Returns the files that have the pages, by their numbers in the manifest. */
    public SortedMap<Integer, PageFile> getPageFiles() {
        return restorer.getFiles();
    }

    /** Returns the state of each node, by its name. */
    public Map<String, NodeState> takeNodeStates() {
        Map<String, NodeState> states = new LinkedHashMap<>(pagedStates);
        pagedStates.clear();
        chains.forEach((name, chain) -> {
            if (!chain.isComplete()) {
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "node %s has no snapshot in its %d state files".formatted(name, fileCount));
            }
            states.put(name, new NodeState.Snapshot(chain));
        });
        return states;
    }

    /** Returns the offset that follows the entry. */
    private long addEntry(PageList file, EntryHeader entry, Map<String, SnapshotChain> previousChains) {
        if (entry.kind() != StateFileFormat.PAGES) {
            return chains.computeIfAbsent(entry.name(), _ -> new SnapshotChain())
                    .addEntry(
                            entry.kind(),
                            file,
                            entry.contentOffset(),
                            entry.length(),
                            previousChains.getOrDefault(entry.name(), new SnapshotChain()));
        }
        ByteReader content = new ByteReader(file.readBytes(entry.contentOffset(), entry.length()));
        List<StateSpace> spaces = restorer.openSpaces(content.readSlice());
        ByteSlice header =
                ByteSlice.of(content.readBytes(content.getRemaining()).copyBytes());
        pagedStates.put(
                entry.name(),
                new NodeState.Paged(header, spaces.getFirst(), spaces.getLast(), keysBySpace, shardIndex, shardCount));
        return entry.contentOffset() + entry.length();
    }
}
