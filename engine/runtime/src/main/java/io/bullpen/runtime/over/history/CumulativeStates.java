package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueEncoder;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of each key for a call with an unbounded frame, in its stored form. A small state is read and written for each run.
 * One that grows with its values stays on the heap too, and its record gains only those values until it has doubled.
 *
 * <pre>
 * record: | bytes of the state: int32 | bytes of the state and the values: int32 | state | later values | unused |
 * </pre>
 */
public final class CumulativeStates implements KeyedStructure {
    private static final int STATE_BYTES = 0;
    private static final int USED_BYTES = 4;
    private static final int HEADER_BYTES = 8;
    private static final int INITIAL_BYTES = HEADER_BYTES + 16;

    private final RecordTable records;
    private final Accumulators accumulators;
    private final boolean retainsValues;
    private final boolean hasStrings;
    private final ByteWriter writer = new ByteWriter(0);
    private long[] addresses = {};
    private byte[] bytes = {};

    public CumulativeStates(RecordTable records, OverCall call, ValueEncoder encoder) {
        this.records = records;
        accumulators = new Accumulators(call, encoder);
        retainsValues = call.aggregate().function().hasTrait(AggregateDefinition.Trait.RETAINS_VALUES);
        hasStrings = call.aggregate().listInputs().stream().anyMatch(input -> ValueEncoder.isString(input.type()));
    }

    /** Adds the rows of {@code selection}, and writes the result of each to {@code results} unless that is null. */
    public void addRows(RowSelection selection, ValueArray[] arguments, @Nullable Vector results) {
        int[] keyIds = selection.getKeyIds();
        int[] starts = selection.getStarts();
        addresses = LongArrays.grow(addresses, selection.getRunCount(), 0);
        records.writeRecords(keyIds, selection.getRunCount(), INITIAL_BYTES, addresses);
        Memory.prefetch(addresses, selection.getRunCount(), 0);
        for (int run = 0; run < selection.getRunCount(); run++) {
            AggregateState state = loadState(keyIds[run], addresses[run]);
            for (int row = starts[run]; row < starts[run + 1]; row++) {
                accumulators.advanceFrame(state, arguments, row, results);
            }
            if (retainsValues
                    && tryAppendValues(keyIds[run], addresses[run], arguments[0], starts[run], starts[run + 1])) {
                accumulators.cacheState(keyIds[run], state);
            } else {
                storeState(keyIds[run], addresses[run], state);
            }
        }
    }

    @Override
    public RecordTable getRecords() {
        return records;
    }

    @Override
    public long getCacheBytes() {
        return accumulators.getCacheBytes();
    }

    @Override
    public void clearCache() {
        accumulators.clearCache();
    }

    /** Records have the strings themselves, so the cached states need not be searched. */
    @Override
    public void markStrings(BitSet stringIds) {
        if (hasStrings) {
            clearCache();
        }
    }

    @Override
    public void removeKey(int keyId) {
        records.removeRecord(keyId);
        accumulators.removeState(keyId);
    }

    @Override
    public void exportKey(int keyId, Consumer<ByteSlice> consumer) {
        if (records.getRecordBytes(keyId) > 0) {
            ByteWriter part = new ByteWriter();
            readState(records.readRecord(keyId)).writeTo(part);
            consumer.accept(part.toSlice());
        }
    }

    /** {@code part} is the stored form of an {@link AggregateState}. */
    @Override
    public void importPart(int keyId, ByteReader part) {
        long record = records.writeRecord(keyId, INITIAL_BYTES);
        AggregateState state = loadState(keyId, record);
        state.addFrom(part);
        storeState(keyId, record, state);
    }

    private AggregateState loadState(int keyId, long record) {
        AggregateState cached = retainsValues ? accumulators.borrowState(keyId) : null;
        return cached != null ? cached : readState(record);
    }

    private AggregateState readState(long record) {
        AggregateState state = accumulators.createState();
        int byteCount = Memory.getInt(record + USED_BYTES);
        if (byteCount > 0) {
            bytes = ByteArrays.grow(bytes, byteCount + Long.BYTES, 0);
            Memory.readBytes(record + HEADER_BYTES, bytes, 0, byteCount);
            ByteReader source = new ByteReader(new ByteSlice(bytes, 0, byteCount));
            state.addFrom(source);
            while (source.getRemaining() > 0) {
                accumulators.addValue(state, accumulators.getFirstDomain().readValue(source));
            }
        }
        return state;
    }

    private void storeState(int keyId, long record, AggregateState state) {
        writer.setLength(0);
        state.writeTo(writer);
        Memory.putInt(writeBytes(keyId, record, 0) + STATE_BYTES, writer.getLength());
        if (retainsValues) {
            accumulators.cacheState(keyId, state);
        }
    }

    /** Returns false if writing the whole state takes about as long. */
    private boolean tryAppendValues(int keyId, long record, ValueArray values, int start, int end) {
        int stateBytes = Memory.getInt(record + STATE_BYTES);
        int usedBytes = Memory.getInt(record + USED_BYTES);
        if (usedBytes + (long) (end - start) * Integer.BYTES >= 2L * stateBytes) {
            return false;
        }
        writer.setLength(0);
        for (int row = start; row < end; row++) {
            if (!values.isNull(row)) {
                accumulators.getFirstDomain().writeValue(writer, values.getHighWord(row), values.getWords()[row]);
            }
        }
        writeBytes(keyId, record, usedBytes);
        return true;
    }

    /** Makes the contents of the writer the end of a record from {@code offset}, and returns the record's address. */
    private long writeBytes(int keyId, long record, int offset) {
        int usedBytes = offset + writer.getLength();
        long target = usedBytes > Memory.getInt(record + USED_BYTES)
                        && HEADER_BYTES + usedBytes > records.getRecordBytes(keyId)
                ? records.resizeRecord(keyId, HEADER_BYTES + usedBytes + usedBytes / 4)
                : record;
        Memory.writeBytes(writer.getArray(), 0, target + HEADER_BYTES + offset, writer.getLength());
        Memory.putInt(target + USED_BYTES, usedBytes);
        return target;
    }
}
