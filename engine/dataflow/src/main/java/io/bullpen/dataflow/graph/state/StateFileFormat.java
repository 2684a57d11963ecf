package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.memory.PageList;

/**
 * A shard's state file, which has one section per stage and fragment. It only names the pages of the nodes.
 *
 * <pre>
 * section: | version: varint | entry count: varint | entries |
 * entry:   | name of the node: string | kind: byte | length: int32 | content |
 * content: | length: varint | directory of the spaces, as by StateFreezer | the operator's header |
 * </pre>
 *
 * <p>Versions 1 and 2 have other kinds of entries, which the package {@code legacy} reads.
 */
public final class StateFileFormat {
    static final int PAGES = 3;
    static final int MAX_HEADER_BYTES = 1024;

    private static final int VERSION = 3;

    private StateFileFormat() {}

    /** The start of an entry, whose content is at {@code contentOffset}. */
    record EntryHeader(String name, int kind, int length, long contentOffset) {
        static EntryHeader readHeader(PageList file, long offset) {
            ByteSlice bytes = file.readBytes(offset, MAX_HEADER_BYTES);
            ByteReader source = new ByteReader(bytes);
            return new EntryHeader(
                    source.readString(),
                    source.readByte(),
                    source.readInt(),
                    offset + bytes.length() - source.getRemaining());
        }
    }

    /** The start of a section, whose first entry is at {@code entryOffset}. */
    record SectionHeader(int entryCount, long entryOffset) {
        static SectionHeader readHeader(PageList file, long offset) {
            ByteSlice bytes = file.readBytes(offset, MAX_HEADER_BYTES);
            ByteReader source = new ByteReader(bytes);
            long version = source.readVarint();
            if (version < 1 || version > VERSION) {
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "state file has version %d, but this release reads versions 1 to %d; run the release that wrote it"
                                .formatted(version, VERSION));
            }
            return new SectionHeader(source.readVarintAsInt(), offset + bytes.length() - source.getRemaining());
        }
    }

    static void writeSectionHeader(ByteWriter target, int entryCount) {
        target.writeVarint(VERSION);
        target.writeVarint(entryCount);
    }

    static void writeEntryHeader(ByteWriter target, String name, int kind, int contentLength) {
        target.writeString(name);
        target.writeByte(kind);
        target.writeInt(contentLength);
    }
}
