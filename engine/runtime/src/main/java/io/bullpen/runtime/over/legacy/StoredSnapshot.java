package io.bullpen.runtime.over.legacy;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.NamedSections;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one operator and its deltas, decoded. A snapshot is a delta from the empty state.
 *
 * <pre>
 * | complete: byte | new key count: varint | new keys | changed key count: varint |
 * | for each changed key: ID gap: varint | appended row count: varint | a section per list of arguments, and one for times |
 * section of arguments: | a StoredSeries for each | a section per start time | a section per call with an unbounded frame |
 * section of a start:   | for each key that retains earlier rows: index gap: varint | visible row count: varint | 0 |
 * </pre>
 */
public final class StoredSnapshot {
    static final int UNSELECTED = -1;

    private final List<Part> parts = new ArrayList<>();
    private final Int2LongMap rowCounts = new Int2LongOpenHashMap();

    /** The keys of one part, by their IDs in the importing table, and the rows that each has received since the previous part. */
    record Changes(int[] keyIds, long[] appendedCounts) {}

    private record Part(Changes changes, long[] rowCounts, NamedSections sections) {}

    /** The state of the calls with one list of arguments. */
    public final class Arguments {
        private final List<StoredSeries> series;
        private final List<NamedSections> sectionsByPart = new ArrayList<>();
        private final Map<Long, Int2LongMap> hiddenCountsByStart = new HashMap<>();

        private Arguments(List<StoredSeries> series) {
            this.series = series;
        }

        /** {@code COUNT(*)} has one series, without values. */
        public StoredSeries getSeries(int index) {
            return series.get(index);
        }

        /** Returns how many of the retained rows of a key the calls with {@code startNanos} see. */
        public int countVisibleRows(int keyId, long startNanos) {
            long hiddenCount = hiddenCountsByStart
                    .computeIfAbsent(startNanos, this::readHiddenCounts)
                    .get(keyId);
            return (int) Math.min(series.getFirst().countRows(keyId), rowCounts.get(keyId) - hiddenCount);
        }

        /** Returns the state of each key for a call with an unbounded frame. */
        public Int2ObjectMap<AggregateState> readStates(String callName, Supplier<AggregateState> factory) {
            Int2ObjectMap<AggregateState> states = new Int2ObjectOpenHashMap<>();
            for (int index = 0; index < parts.size(); index++) {
                ByteReader source =
                        sectionsByPart.get(index).findSection(List.of(callName)).orElse(null);
                if (source == null) {
                    continue;
                }
                for (int keyId : parts.get(index).changes().keyIds()) {
                    AggregateState previous = states.get(keyId);
                    AggregateState state = previous != null && previous.hasAdditiveDeltas() ? previous : factory.get();
                    state.addFrom(source);
                    states.put(keyId, state);
                }
            }
            states.remove(UNSELECTED);
            return states;
        }

        /** A writer without the start had no such call, which therefore sees none of its rows. */
        private Int2LongMap readHiddenCounts(long startNanos) {
            Int2LongMap hiddenCounts = new Int2LongOpenHashMap();
            for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
                Part part = parts.get(partIndex);
                int[] keyIds = part.changes().keyIds();
                ByteReader source = sectionsByPart
                        .get(partIndex)
                        .findSection(List.of("$start" + startNanos))
                        .orElse(null);
                if (source == null) {
                    IntStream.range(0, keyIds.length)
                            .forEach(index -> hiddenCounts.put(keyIds[index], part.rowCounts()[index]));
                    continue;
                }
                int index = -1;
                for (int gap = source.readVarintAsInt(); gap != 0; gap = source.readVarintAsInt()) {
                    index += gap;
                    hiddenCounts.put(keyIds[index], part.rowCounts()[index] - source.readVarint());
                }
            }
            return hiddenCounts;
        }
    }

    /** Adds the keys that {@code filter} selects to {@code keys}. */
    public StoredSnapshot(List<ByteSlice> snapshotAndDeltas, KeyTable keys, KeyFilter filter) {
        int lastComplete = IntStream.range(0, snapshotAndDeltas.size())
                .filter(index -> new ByteReader(snapshotAndDeltas.get(index)).readByte() != 0)
                .max()
                .orElse(0);
        IntArrayList keyIds = new IntArrayList();
        for (ByteSlice bytes : snapshotAndDeltas.subList(lastComplete, snapshotAndDeltas.size())) {
            ByteReader source = new ByteReader(bytes);
            source.readByte();
            keyIds.addElements(keyIds.size(), readKeys(source, keys, filter));
            parts.add(readPart(source, keyIds));
        }
        rowCounts.remove(UNSELECTED);
    }

    public int[] listKeyIds() {
        return rowCounts.keySet().intStream().sorted().toArray();
    }

    /** Returns the times of the rows of the longest RANGE frame. */
    public StoredSeries readTimes() {
        StoredSeries times = new StoredSeries(PhysicalOperator.TIME.type());
        for (Part part : parts) {
            part.sections()
                    .findSection(List.of(PhysicalOperator.TIME.name()))
                    .ifPresent(source -> times.readRows(source, part.changes()));
        }
        return times;
    }

    /** Returns null if the writer had none of {@code callNames}, which all have the arguments {@code inputs}. */
    public @Nullable Arguments readArguments(List<String> callNames, List<Expression> inputs) {
        Arguments arguments = new Arguments(
                inputs.isEmpty()
                        ? List.of(new StoredSeries(SqlType.BIGINT))
                        : inputs.stream()
                                .map(input -> new StoredSeries(input.type()))
                                .toList());
        boolean found = false;
        for (Part part : parts) {
            ByteReader source = part.sections().findSection(callNames).orElse(null);
            if (source != null) {
                found = true;
                arguments.series.forEach(series -> series.readRows(source, part.changes()));
            }
            arguments.sectionsByPart.add(new NamedSections(source != null ? source : new ByteReader(ByteSlice.EMPTY)));
        }
        return found ? arguments : null;
    }

    private static int[] readKeys(ByteReader source, KeyTable keys, KeyFilter filter) {
        int[] keyIds = new int[source.readVarintAsInt()];
        Vector[] columns = keys.readKeys(source, keyIds.length);
        int[] selected = filter.selectKeys(columns, keyIds.length);
        int[] selectedIds = new int[selected.length];
        keys.internKeys(keys.gatherRows(columns, selected, selected.length), selected.length, selectedIds);
        Arrays.fill(keyIds, UNSELECTED);
        for (int index = 0; index < selected.length; index++) {
            keyIds[selected[index]] = selectedIds[index];
        }
        return keyIds;
    }

    private Part readPart(ByteReader source, IntArrayList keyIds) {
        int count = source.readVarintAsInt();
        Changes changes = new Changes(new int[count], new long[count]);
        long[] totals = new long[count];
        for (int index = 0, writerId = 0; index < count; index++) {
            writerId += source.readVarintAsInt();
            changes.keyIds()[index] = keyIds.getInt(writerId);
            changes.appendedCounts()[index] = source.readVarint();
            totals[index] = rowCounts.mergeLong(changes.keyIds()[index], changes.appendedCounts()[index], Long::sum);
        }
        return new Part(changes, totals, new NamedSections(source));
    }
}
