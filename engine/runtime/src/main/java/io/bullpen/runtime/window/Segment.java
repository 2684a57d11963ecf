package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.window.aggregate.GroupLayout;
import java.util.List;

/**
 * Immutable groups in a log: at most one per key of a {@link KeyRange}, with rows of the panes in [startIndex, endIndex).
 *
 * @param layout is that of the writer, whose calls may differ from the present ones
 */
record Segment(
        long startIndex, long endIndex, Kind kind, long position, int byteCount, int groupCount, GroupLayout layout) {
    /** Each kind has a log of its own, so that the segments of a page are discarded at about the same time. */
    enum Kind {
        FLUSHED,
        MERGED,
        DERIVED
    }

    static Segment readFrom(ByteReader source, List<GroupLayout> layouts) {
        long startIndex = source.readVarint();
        return new Segment(
                startIndex,
                startIndex + source.readVarint(),
                Kind.values()[source.readByte()],
                source.readVarint(),
                source.readVarintAsInt(),
                source.readVarintAsInt(),
                layouts.get(source.readVarintAsInt()));
    }

    /** Adds the layout to {@code layouts} if it is new. */
    void writeTo(ByteWriter target, List<GroupLayout> layouts) {
        if (!layouts.contains(layout)) {
            layouts.add(layout);
        }
        target.writeVarint(startIndex);
        target.writeVarint(endIndex - startIndex);
        target.writeByte(kind.ordinal());
        target.writeVarint(position);
        target.writeVarint(byteCount);
        target.writeVarint(groupCount);
        target.writeVarint(layouts.indexOf(layout));
    }
}
