package io.bullpen.dataflow.graph.state.legacy;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.runtime.KeyFilter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one node's last snapshot, its later deltas and its evicted keys are in a task's consecutive state files. */
public final class SnapshotChain {
    /** The kind of the entry with the pages of evicted keys. The others are a delta and a snapshot. */
    public static final int DIRECTORY = 2;

    private static final int SNAPSHOT = 1;

    /** Stays empty until the first snapshot. */
    private final List<Extent> chain = new ArrayList<>();

    private final Map<Integer, StoredPage> pagesByNumber = new LinkedHashMap<>();

    /** The bytes stay in their file, which may be on the disk, until they are imported. */
    private record Extent(PageList file, long offset, int length) {
        ByteSlice readBytes() {
            return file.readBytes(offset, length);
        }
    }

    /** {@code extent} is null if the page is only in a file that precedes those being read. */
    private record StoredPage(@Nullable Extent extent, EvictedPage entry) {}

    /**
     * Adds the entry whose content is at {@code offset} of {@code file}, and returns the offset that follows it.
     *
     * @param previous the node's state in the previous file
     */
    public long addEntry(int kind, PageList file, long offset, int length, SnapshotChain previous) {
        Extent content = new Extent(file, offset, length);
        long endOffset = offset + length;
        if (kind == DIRECTORY) {
            for (EvictedPage page : EvictedPage.readDirectory(content.readBytes())) {
                StoredPage earlier = previous.pagesByNumber.get(page.number());
                Extent earlierExtent = earlier == null ? null : earlier.extent();
                Extent extent = page.length() > 0 ? new Extent(file, endOffset, page.length()) : earlierExtent;
                pagesByNumber.put(page.number(), new StoredPage(extent, page));
                endOffset += page.length();
            }
        } else if (kind == SNAPSHOT) {
            chain.add(content);
        } else if (!previous.chain.isEmpty()) {
            chain.addAll(previous.chain);
            chain.add(content);
        }
        return endOffset;
    }

    public boolean isComplete() {
        return !chain.isEmpty() && pagesByNumber.values().stream().allMatch(page -> page.extent() != null);
    }

    /** Passes the chain, and then each page of evicted keys, to {@code importer}, with the part of {@code filter} that applies. */
    public void importKeys(KeyFilter filter, BiConsumer<List<ByteSlice>, KeyFilter> importer) {
        importer.accept(
                new AbstractList<>() {
                    @Override
                    public ByteSlice get(int index) {
                        return chain.get(index).readBytes();
                    }

                    @Override
                    public int size() {
                        return chain.size();
                    }
                },
                filter);
        for (StoredPage page : pagesByNumber.values()) {
            importer.accept(
                    List.of(Objects.requireNonNull(page.extent()).readBytes()),
                    page.entry().excludeRemovedKeys(filter));
        }
    }

    /** Adds references to its parts of the files. */
    public void retain() {
        streamExtents().forEach(extent -> extent.file().forEachPage(extent.offset(), extent.length(), Page::retain));
    }

    public void release() {
        streamExtents().forEach(extent -> extent.file().forEachPage(extent.offset(), extent.length(), Page::release));
    }

    private Stream<Extent> streamExtents() {
        return Stream.concat(
                chain.stream(), pagesByNumber.values().stream().flatMap(page -> Stream.ofNullable(page.extent())));
    }
}
