package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.over.block.ValueEncoder;
import io.bullpen.runtime.over.history.CumulativeStates;
import io.bullpen.runtime.over.history.ExtremeDeques;
import io.bullpen.runtime.over.history.KeyedStructure;
import io.bullpen.runtime.over.history.Retention;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.VectorCodec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the calls of a group retain for each key. The state of some keys can be sent to another instance with the same layout,
 * which appends it to its own as if it had received their rows.
 *
 * <pre>
 * header: | layout: slice | progress of the sweep: slice | for each history: ID: varint | its header: slice |
 * keys:   | key count: varint | a vector per key column | for each key and structure: parts: slices | null slice |
 * </pre>
 */
final class GroupState {
    private static final String STRING_TABLE = "strings";

    private final OperatorState stored;
    private final GroupLayout layout;
    private final ValueEncoder encoder;
    private final SortedMap<Integer, KeyedStructure> structuresById = new TreeMap<>();
    private final KeySweeper sweeper;

    /** {@code layout} is derived from that in the header of {@code stored}, if it has one. */
    GroupState(OperatorState stored, GroupLayout layout, long keyTimeoutNanos) {
        this.stored = stored;
        this.layout = layout;
        KeyTable strings = layout.listStructures().stream()
                        .flatMap(structure -> structure.calls.stream())
                        .flatMap(call -> call.listInputs().stream())
                        .anyMatch(input -> ValueEncoder.isString(input.type()))
                ? stored.openValueTable(STRING_TABLE, List.of(SqlType.VARCHAR))
                : null;
        encoder = new ValueEncoder(strings);
        ByteSlice sweep = null;
        Map<Integer, ByteSlice> headersById = new HashMap<>();
        if (stored.getHeader().length() > 0) {
            ByteReader source = new ByteReader(stored.getHeader());
            source.readSlice();
            sweep = source.readSlice();
            while (source.getRemaining() > 0) {
                headersById.put(source.readVarintAsInt(), source.readSlice());
            }
        }
        for (GroupLayout.Structure structure : layout.listStructures()) {
            structuresById.put(structure.id, openStructure(structure, headersById.get(structure.id)));
        }
        sweeper = new KeySweeper(stored, List.copyOf(structuresById.values()), strings, keyTimeoutNanos);
        if (sweep != null) {
            sweeper.readFrom(new ByteReader(sweep));
        }
    }

    /** Returns the layout of those of {@code calls} that {@code header} has. */
    static GroupLayout readLayout(ByteSlice header, List<GroupCall> calls) {
        return GroupLayout.readFrom(header.length() == 0 ? header : new ByteReader(header).readSlice(), calls);
    }

    OperatorState getStored() {
        return stored;
    }

    GroupLayout getLayout() {
        return layout;
    }

    ValueEncoder getEncoder() {
        return encoder;
    }

    KeySweeper getSweeper() {
        return sweeper;
    }

    <T extends KeyedStructure> T getStructure(int structureId, Class<T> type) {
        return type.cast(Objects.requireNonNull(structuresById.get(structureId)));
    }

    /** Writes a header without the formats of the histories, for an empty state that exchanges keys with this one. */
    void writeLayout(ByteWriter target) {
        writeSection(target, layout::writeTo);
        writeSection(target, sweeper::writeTo);
    }

    void writeHeader(ByteWriter target) {
        writeLayout(target);
        structuresById.forEach((id, structure) -> {
            if (structure instanceof RowHistory history) {
                target.writeVarint(id);
                writeSection(target, history::writeHeader);
            }
        });
    }

    void markKeys(BitSet keyIds) {
        structuresById.values().forEach(structure -> structure.markKeys(keyIds));
    }

    long getLiveBytes() {
        return structuresById.values().stream()
                .mapToLong(KeyedStructure::getLiveBytes)
                .sum();
    }

    long getCacheBytes() {
        long byteCount = 0;
        for (KeyedStructure structure : structuresById.values()) {
            byteCount += structure.getCacheBytes();
        }
        return byteCount;
    }

    void clearCaches() {
        structuresById.values().forEach(KeyedStructure::clearCache);
    }

    /** Makes the keys as if they had never had a row. */
    void removeKeys(int[] keyIds) {
        for (int keyId : keyIds) {
            structuresById.values().forEach(structure -> structure.removeKey(keyId));
        }
    }

    void copyKeys(GroupState source, KeyMapping keys) {
        if (!layout.includesLayout(source.layout)) {
            throw new IllegalStateException("two states of one group of OVER operators have different layouts");
        }
        sweeper.restartTimeouts(keys.targetIds(), keys.size());
        source.structuresById.forEach((id, sourceStructure) -> {
            KeyedStructure structure = getStructure(id, KeyedStructure.class);
            for (int index = 0; index < keys.size(); index++) {
                int keyId = keys.targetIds()[index];
                sourceStructure.exportKey(keys.sourceIds()[index], part -> {
                    structure.importPart(keyId, new ByteReader(part));
                    source.stored.releaseAddresses();
                    stored.releaseAddresses();
                });
            }
        });
    }

    /** Writes the keys, for {@link #readKeys}, and then their states, for {@link #appendStates}. */
    void writeStates(ByteWriter target, int[] keyIds) {
        target.writeVarint(keyIds.length);
        for (Vector column : stored.getKeys().gatherKeys(keyIds, keyIds.length)) {
            VectorCodec.writeRows(target, column, keyIds.length);
        }
        for (int keyId : keyIds) {
            for (KeyedStructure structure : structuresById.values()) {
                structure.exportKey(keyId, target::writeNullableSlice);
                target.writeNullableSlice(null);
            }
        }
    }

    /** Returns the IDs that the keys in {@code source} have in this instance. */
    int[] readKeys(ByteReader source) {
        int[] keyIds = new int[source.readVarintAsInt()];
        stored.getKeys().internKeys(stored.getKeys().readKeys(source, keyIds.length), keyIds.length, keyIds);
        return keyIds;
    }

    void appendStates(ByteReader source, int[] keyIds) {
        for (int keyId : keyIds) {
            for (KeyedStructure structure : structuresById.values()) {
                for (ByteSlice part = source.readNullableSlice(); part != null; part = source.readNullableSlice()) {
                    structure.importPart(keyId, new ByteReader(part));
                }
            }
        }
        sweeper.restartTimeouts(keyIds, keyIds.length);
    }

    private static void writeSection(ByteWriter target, Consumer<ByteWriter> writer) {
        ByteWriter section = new ByteWriter();
        writer.accept(section);
        target.writeSlice(section.toSlice());
    }

    private KeyedStructure openStructure(GroupLayout.Structure structure, @Nullable ByteSlice header) {
        String name = Integer.toString(structure.id);
        GroupCall call = structure.getFirstCall();
        return switch (call.getStorage()) {
            case HISTORY -> {
                List<SqlType> types = structure.columns.stream()
                        .map(column -> column == null ? SqlType.BIGINT : column.type())
                        .toList();
                var history = new RowHistory(
                        stored, name, types, describeRetention(structure), structure.getEpoch(), encoder);
                if (header != null) {
                    history.readHeader(new ByteReader(header));
                }
                yield history;
            }
            case DEQUES ->
                new ExtremeDeques(stored.openTable(name), call.getFrame().unit(), structure.getMaxPreceding());
            case CUMULATIVE -> new CumulativeStates(stored.openTable(name), call.getCall(), encoder);
            case NONE -> throw new IllegalArgumentException("call " + call.getName() + " has no state");
        };
    }

    private Retention describeRetention(GroupLayout.Structure history) {
        boolean isRange = history.getFirstCall().getFrame().unit() == Frame.Unit.RANGE;
        List<Retention.Lane> lanes = layout.listLanes(history).stream()
                .map(calls -> new Retention.Lane(
                        Math.toIntExact(calls.stream()
                                .mapToLong(call -> isRange ? 0 : CallStorage.countRetainedRows(call.getCall()))
                                .reduce(0, Math::max)),
                        calls.stream().mapToLong(GroupCall::getStartNanos).reduce(Long.MAX_VALUE, Math::min),
                        calls.stream().mapToLong(GroupCall::getStartNanos).reduce(Long.MIN_VALUE, Math::max)))
                .toList();
        return new Retention(
                lanes,
                isRange ? history.getMaxPreceding() : -1,
                history.getFirstCall().getLengthClass() > 0);
    }
}
