package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Parts of a snapshot that a reader finds by name, and otherwise skips. Several names may denote one section.
 *
 * <pre>
 * section: | name count: varint | names: strings | length: int32 | contents |
 * </pre>
 */
public final class NamedSections {
    private final Map<String, ByteSlice> sections = new HashMap<>();

    /** Indexes the sections in the rest of {@code source}. */
    public NamedSections(ByteReader source) {
        while (source.getRemaining() > 0) {
            String[] names = new String[source.readVarintAsInt()];
            Arrays.setAll(names, _ -> source.readString());
            ByteSlice contents = source.readBytes(source.readInt());
            Arrays.stream(names).forEach(name -> sections.put(name, contents));
        }
    }

    public static void writeSection(ByteWriter target, Collection<String> names, Runnable contentWriter) {
        target.writeVarint(names.size());
        names.forEach(target::writeString);

        target.writeInt(0);
        int start = target.getLength();
        contentWriter.run();
        ByteWriter.putInt(target.getArray(), start - Integer.BYTES, target.getLength() - start);
    }

    /** Writes a section with the first {@code count} of {@code rows}, as by {@link VectorCodec}. */
    public static void writeColumn(ByteWriter target, String name, Vector column, int[] rows, int count) {
        writeSection(target, List.of(name), () -> VectorCodec.writeRows(target, column, rows, count));
    }

    /** Returns the {@code count} rows that {@link #writeColumn} wrote, or as many NULLs if there is no such section. */
    public Vector readColumn(String name, SqlType type, int count) {
        ByteSlice section = sections.get(name);
        if (section == null) {
            return Vector.of(type, Collections.nCopies(count, null));
        }
        Vector column = new Vector(type);
        VectorCodec.readRows(new ByteReader(section), column, count);
        return column;
    }

    /** Returns a reader of the section that has any of {@code names}. */
    public Optional<ByteReader> findSection(Collection<String> names) {
        return names.stream()
                .filter(sections::containsKey)
                .findFirst()
                .map(sections::get)
                .map(ByteReader::new);
    }
}
