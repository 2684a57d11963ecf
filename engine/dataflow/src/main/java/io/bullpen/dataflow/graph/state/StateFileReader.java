package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.StateLog;
import io.bullpen.state.StateRestorer;
import io.bullpen.state.StateSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the state of each node in what {@link StateFileWriter} wrote. It reads a snapshot or page only on request. */
public final class StateFileReader {
    static final int MAX_HEADER_BYTES = 1024;

    private final PageList file = new PageList();
    private final Map<String, NodeState> previousStates;
    private final Map<String, NodeState> states = new LinkedHashMap<>();
    private long offset;
    private int remainingEntryCount;
    private @Nullable String openNodeId;

    /** Where the entries of {@link #openNodeId} begin. */
    private long openOffset;

    private record Extent(PageList file, long offset, int length) {
        ByteSlice readBytes() {
            return file.readBytes(offset, length);
        }

        void retain() {
            file.forEachPage(offset, length, Page::retain);
        }

        void release() {
            file.forEachPage(offset, length, Page::release);
        }
    }

    /** {@code extent} is null if the page is only in a file that precedes those being read. */
    private record StoredPage(@Nullable Extent extent, IntArrayList removedHashes) {}

    /** {@code length} is 0 if the previous file lists the page. */
    record DirectoryEntry(int number, int length, IntArrayList removedHashes) {
        static DirectoryEntry readEntry(ByteReader directory) {
            int number = directory.readVarintAsInt();
            int length = directory.readVarintAsInt();
            int[] removedHashes = new int[directory.readVarintAsInt()];
            Arrays.setAll(removedHashes, _ -> directory.readInt());
            return new DirectoryEntry(number, length, IntArrayList.wrap(removedHashes));
        }
    }

    /** The location of one node's state. It holds references to those parts of the files until they are read. */
    public static final class NodeState {
        /** The latest snapshot and the later deltas. It stays empty until the first snapshot. */
        private final List<Extent> chain = new ArrayList<>();

        private final Map<Integer, StoredPage> pagesByNumber = new LinkedHashMap<>();

        /** Is null if the node has no logs. */
        private @Nullable ByteSlice logDirectory;

        private @Nullable List<StateSpace> logs;

        /** Is null if the node has snapshots. */
        private @Nullable ByteSlice header;

        private Map<StateSpace, StoredKeys> keysBySpace = Map.of();
        private int shardIndex;
        private int shardCount;

        /** Why the state was not kept, or null. */
        private @Nullable MemoryExhaustedException exhaustion;

        @Nullable
        public MemoryExhaustedException getExhaustion() {
            return exhaustion;
        }

        /** Returns a list that reads an element each time that it is accessed. */
        public List<ByteSlice> listChain() {
            return new AbstractList<>() {
                @Override
                public ByteSlice get(int index) {
                    return chain.get(index).readBytes();
                }

                @Override
                public int size() {
                    return chain.size();
                }
            };
        }

        void openLogs(
                StateRestorer restorer, Map<StateSpace, StoredKeys> openedKeys, int writerIndex, int writerCount) {
            shardIndex = writerIndex;
            keysBySpace = openedKeys;
            shardCount = writerCount;
            if (logDirectory != null) {
                logs = restorer.openSpaces(logDirectory);
            }
        }

        /** Returns true if the writer had the keys of shard {@code index} of {@code count}. */
        boolean isOfShard(int index, int count) {
            return shardIndex == index && shardCount == count;
        }

        List<StateLog> getLogs() {
            return logDirectory == null
                    ? List.of()
                    : getSpaces().stream().map(StateLog::fromSpace).toList();
        }

        /** Returns the state, which the caller closes, or null if the node has snapshots. */
        @Nullable
        OperatorState takeState(List<SqlType> keyTypes) {
            if (header == null) {
                return null;
            }
            StoredKeys keys =
                    keysBySpace.computeIfAbsent(getSpaces().getFirst(), space -> new StoredKeys(space, keyTypes));
            return new OperatorState(keys, getSpaces().getLast(), header);
        }

        /** Returns false for a snapshot of formats 1 to 3. */
        public boolean hasSpaces() {
            return header != null;
        }

        private List<StateSpace> getSpaces() {
            return Objects.requireNonNull(logs, "the spaces are not open");
        }

        long getLargestPartBytes() {
            return chain.stream().mapToLong(Extent::length).max().orElseThrow();
        }

        /** Releases the chain, and then each page after passing it and the hashes of its removed keys to {@code consumer}. */
        void drainPages(BiConsumer<ByteSlice, int[]> consumer) {
            chain.forEach(Extent::release);
            for (StoredPage page : pagesByNumber.values()) {
                Extent extent = Objects.requireNonNull(page.extent());
                ByteSlice snapshot = extent.readBytes();
                extent.release();
                consumer.accept(snapshot, page.removedHashes().toIntArray());
            }
        }

        void retain() {
            streamExtents().forEach(Extent::retain);
        }

        public void release() {
            streamExtents().forEach(Extent::release);
            streamOpenLogs().forEach(StateSpace::close);
        }

        private long countBytes() {
            return streamExtents().mapToLong(Extent::length).sum()
                    + streamOpenLogs().mapToLong(StateSpace::getLiveBytes).sum();
        }

        private Stream<StateSpace> streamOpenLogs() {
            return logs == null ? Stream.empty() : logs.stream();
        }

        private Stream<Extent> streamExtents() {
            return Stream.concat(
                    chain.stream(), pagesByNumber.values().stream().flatMap(page -> Stream.ofNullable(page.extent())));
        }

        boolean isComplete() {
            return exhaustion != null
                    || header != null
                    || (!chain.isEmpty() && pagesByNumber.values().stream().allMatch(page -> page.extent() != null));
        }
    }

    /** Takes over the states in the same task's previous file, and releases each once this file has superseded it. */
    StateFileReader(Map<String, NodeState> previousStates) {
        this.previousStates = previousStates;
    }

    void addPage(Page page) {
        file.addPage(page);
        readEntries(MAX_HEADER_BYTES);
        releaseClosedNodes();
    }

    /** Adds the bytes that this reader keeps of each node to {@code bytesByNodeId}. */
    void countBytes(Map<String, Long> bytesByNodeId) {
        List.of(states, previousStates)
                .forEach(byId -> byId.forEach((nodeId, state) -> {
                    if (state.countBytes() > 0) {
                        bytesByNodeId.merge(nodeId, state.countBytes(), Long::sum);
                    }
                }));
    }

    /** Releases a node, and ignores its later entries. */
    void discardNode(String nodeId, MemoryExhaustedException exhaustion) {
        NodeState discarded = new NodeState();
        discarded.exhaustion = exhaustion;
        Optional.ofNullable(previousStates.replace(nodeId, discarded)).ifPresent(NodeState::release);
        Optional.ofNullable(states.replace(nodeId, discarded))
                .filter(_ -> !nodeId.equals(openNodeId))
                .ifPresent(NodeState::release);
        releaseClosedNodes();
    }

    /** A closed node has references of its own to its pages. */
    private void releaseClosedNodes() {
        NodeState open = states.get(openNodeId);
        file.releaseBefore(open == null || open.exhaustion != null ? offset : openOffset);
    }

    /** Returns the state of each node in the file, by node ID. */
    Map<String, NodeState> finishFile() {
        readEntries(1);
        closeNode();
        previousStates.values().forEach(NodeState::release);
        file.release();
        return states;
    }

    /** Reads the entries that have arrived, as long as {@code minBytes} remain. */
    private void readEntries(int minBytes) {
        while (file.getLength() - offset >= minBytes) {
            if (remainingEntryCount == 0) {
                checkVersion(readHeader(ByteReader::readVarint));
                remainingEntryCount = readHeader(ByteReader::readVarintAsInt);
                continue;
            }
            long entryOffset = offset;
            String nodeId = readHeader(ByteReader::readString);
            int kind = readHeader(ByteReader::readByte);
            Extent content = skipExtent(readHeader(ByteReader::readInt));
            if (offset > file.getLength()) {
                offset = entryOffset;
                return;
            }
            if (!nodeId.equals(openNodeId)) {
                closeNode();
                openNodeId = nodeId;
                openOffset = entryOffset;
            }
            addEntry(nodeId, kind, content);
            remainingEntryCount--;
        }
    }

    private void closeNode() {
        if (openNodeId != null) {
            Objects.requireNonNull(states.get(openNodeId)).retain();
            Optional.ofNullable(previousStates.remove(openNodeId)).ifPresent(NodeState::release);
        }
    }

    private void addEntry(String nodeId, int kind, Extent content) {
        NodeState previous = previousStates.getOrDefault(nodeId, new NodeState());
        NodeState kept = states.computeIfAbsent(nodeId, _ -> previous.exhaustion == null ? new NodeState() : previous);
        NodeState state = kept.exhaustion == null ? kept : new NodeState();
        if (kind == StateFileWriter.DIRECTORY) {
            readDirectory(new ByteReader(content.readBytes()), previous, state);
        } else if (kind == StateFileWriter.LOGS) {
            state.logDirectory = ByteSlice.of(content.readBytes().copyBytes());
        } else if (kind == StateFileWriter.HEADER) {
            state.header = ByteSlice.of(content.readBytes().copyBytes());
        } else if (kind == StateFileWriter.SNAPSHOT) {
            state.chain.add(content);
        } else if (!previous.chain.isEmpty()) {
            state.chain.addAll(previous.chain);
            state.chain.add(content);
        }
    }

    private void readDirectory(ByteReader directory, NodeState previous, NodeState state) {
        while (directory.getRemaining() > 0) {
            DirectoryEntry entry = DirectoryEntry.readEntry(directory);
            StoredPage earlier = previous.pagesByNumber.get(entry.number());
            Extent earlierExtent = earlier == null ? null : earlier.extent();
            state.pagesByNumber.put(
                    entry.number(),
                    new StoredPage(
                            entry.length() > 0 ? skipExtent(entry.length()) : earlierExtent, entry.removedHashes()));
        }
    }

    private <T> T readHeader(Function<ByteReader, T> fieldReader) {
        ByteSlice bytes = file.readBytes(offset, MAX_HEADER_BYTES);
        ByteReader source = new ByteReader(bytes);
        T field = fieldReader.apply(source);
        offset += bytes.length() - source.getRemaining();
        return field;
    }

    private Extent skipExtent(int length) {
        offset += length;
        return new Extent(file, offset - length, length);
    }

    static void checkVersion(long version) {
        if (version < 1 || version > StateFileWriter.VERSION) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "state file has version %d, but this release reads versions 1 to %d; run the release that wrote it"
                            .formatted(version, StateFileWriter.VERSION));
        }
    }
}
