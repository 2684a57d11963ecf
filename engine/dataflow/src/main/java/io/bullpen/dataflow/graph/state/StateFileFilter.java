package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.state.StateFileFormat.EntryHeader;
import io.bullpen.dataflow.graph.state.StateFileFormat.SectionHeader;
import io.bullpen.dataflow.graph.state.legacy.EvictedPage;
import io.bullpen.dataflow.graph.state.legacy.SnapshotChain;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.state.StateRestorer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Selects and renames the nodes of one state file as its parts arrive. It buffers at most one header and one directory. */
public final class StateFileFilter {
    private final Map<String, String> newNamesByName;
    private final PageList input = new PageList();
    private final NavigableSet<Integer> pageFileNumbers = new TreeSet<>();
    private long offset;
    private int remainingEntryCount;

    /** The unread bytes of the current entry's content and pages. */
    private long remainingBytes;

    private boolean entrySelected;

    /** Omits the nodes that are not in {@code newNamesByName}. */
    public StateFileFilter(Map<String, String> newNamesByName) {
        this.newNamesByName = newNamesByName;
    }

    /** Takes ownership of the next {@code part} of the file. */
    public void addPart(ByteSlice part) {
        input.addPage(Page.of(part));
    }

    /** Returns the numbers of the page files that the result names so far. */
    public NavigableSet<Integer> getPageFileNumbers() {
        return pageFileNumbers;
    }

    /** Returns the next bytes of the result. They are not empty if {@code inputComplete}. */
    public ByteSlice takeOutput(boolean inputComplete) {
        ByteWriter output = new ByteWriter();
        do {
            int byteCount = (int) Math.min(remainingBytes, input.getLength() - offset);
            if (entrySelected) {
                ByteSlice bytes = input.readBytes(offset, byteCount);
                output.writeBytes(bytes.array(), bytes.offset(), bytes.length());
            }
            offset += byteCount;
            remainingBytes -= byteCount;
        } while (input.getLength() - offset >= (inputComplete ? 1 : StateFileFormat.MAX_HEADER_BYTES)
                && tryReadHeader(output));
        input.releaseBefore(offset);
        if (inputComplete) {
            // A stored file needs at least one record.
            StateFileFormat.writeSectionHeader(output, 0);
        }
        return output.toSlice();
    }

    /** Returns false if the header precedes a directory that has not arrived completely. */
    private boolean tryReadHeader(ByteWriter output) {
        if (remainingEntryCount == 0) {
            SectionHeader section = SectionHeader.readHeader(input, offset);
            remainingEntryCount = section.entryCount();
            offset = section.entryOffset();
            return true;
        }
        EntryHeader entry = EntryHeader.readHeader(input, offset);
        String newName = newNamesByName.get(entry.name());
        long pageBytes = 0;
        if (entry.kind() == StateFileFormat.PAGES || entry.kind() == SnapshotChain.DIRECTORY) {
            if (entry.contentOffset() + entry.length() > input.getLength()) {
                return false;
            }
            ByteSlice content = input.readBytes(entry.contentOffset(), entry.length());
            if (entry.kind() == SnapshotChain.DIRECTORY) {
                pageBytes = EvictedPage.readDirectory(content).stream()
                        .mapToLong(EvictedPage::length)
                        .sum();
            } else if (newName != null) {
                Arrays.stream(StateRestorer.readFileNumbers(new ByteReader(new ByteReader(content).readSlice())))
                        .forEach(pageFileNumbers::add);
            }
        }
        offset = entry.contentOffset();
        remainingBytes = entry.length() + pageBytes;
        remainingEntryCount--;
        entrySelected = newName != null;
        if (newName != null) {
            // The number of selected entries is not known in advance, so each is a section.
            StateFileFormat.writeSectionHeader(output, 1);
            StateFileFormat.writeEntryHeader(output, newName, entry.kind(), entry.length());
        }
        return true;
    }
}
