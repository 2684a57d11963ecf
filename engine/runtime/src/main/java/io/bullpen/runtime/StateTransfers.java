package io.bullpen.runtime;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.PageFile;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateRestorer;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Moves state between {@link KeyedOperator}s. */
public final class StateTransfers {
    private StateTransfers() {}

    /** Gives {@code operator} its {@code state}, deletes the structures that it does not open, and returns true, unless it refuses. */
    public static boolean tryOpenState(KeyedOperator operator, OperatorState state) {
        state.markStructuresUnopened();
        boolean opened = operator.tryOpenState(state);
        if (opened) {
            state.dropUnopenedStructures();
        }
        state.releaseAddresses();
        return opened;
    }

    /** Makes {@code state} complete without its operator, so that it can be frozen, opened by another one, or be a source. */
    public static void flushState(KeyedOperator operator, OperatorState state) {
        ByteWriter header = new ByteWriter();
        operator.writeHeader(header);
        state.setHeader(header.toSlice());
        state.releaseAddresses();
    }

    /** Adds the keys of {@code source} that {@code filter} selects to {@code operator}, which uses {@code target}. */
    public static void copyKeys(OperatorState source, KeyedOperator operator, OperatorState target, KeyFilter filter) {
        operator.copyKeys(source, mapKeys(source.getKeys(), target.getKeys(), filter));
        source.releaseAddresses();
        target.releaseAddresses();
    }

    /** Adds the keys of {@code source} that {@code filter} selects to {@code target}, and returns their IDs in both. */
    public static KeyMapping mapKeys(KeyTable source, KeyTable target, KeyFilter filter) {
        int[] allIds = source.listIds();
        IntArrayList sourceIds = new IntArrayList();
        IntArrayList targetIds = new IntArrayList();
        for (int start = 0; start < allIds.length; start += Vector.BATCH_CAPACITY) {
            int[] ids = Arrays.copyOfRange(allIds, start, Math.min(start + Vector.BATCH_CAPACITY, allIds.length));
            int[] selected = Arrays.stream(filter.selectKeys(source.gatherKeys(ids, ids.length), ids.length))
                    .map(row -> ids[row])
                    .toArray();
            sourceIds.addElements(sourceIds.size(), selected);
            target.internKeys(source.gatherKeys(selected, selected.length), selected.length, selected);
            targetIds.addElements(targetIds.size(), selected);
        }
        return new KeyMapping(sourceIds.toIntArray(), targetIds.toIntArray());
    }

    /** Returns a small {@code state} of {@code operator} as one array, with all keys of its table. */
    public static ByteSlice serializeState(KeyedOperator operator, OperatorState state) {
        flushState(operator, state);
        StateFreezer freezer = StateFreezer.forCopy(state.getStore());
        ByteWriter target = new ByteWriter();
        target.writeSlice(state.getHeader());
        target.writeSlice(state.freezeSpaces(freezer));
        for (PageFile file : freezer.listFiles()) {
            target.writeVarint(file.getNumber());
            target.writeSlice(file.takeBytes());
        }
        return target.toSlice();
    }

    /** Opens in {@code store} what {@link #serializeState} returned. The caller closes the result. */
    public static OperatorState deserializeState(ByteSlice bytes, List<SqlType> keyTypes, StateStore store) {
        ByteReader source = new ByteReader(bytes);
        ByteSlice header = source.readSlice();
        StateRestorer restorer = new StateRestorer(store);
        List<StateSpace> spaces = restorer.openSpaces(source.readSlice());
        while (source.getRemaining() > 0) {
            Objects.requireNonNull(restorer.getFiles().get(source.readVarintAsInt()))
                    .loadPages(source.readSlice());
        }
        return new OperatorState(new StoredKeys(spaces.getFirst(), keyTypes), spaces.getLast(), header);
    }

    /** Is {@link #deserializeState(ByteSlice, List, StateStore)} in a store of its own. */
    public static OperatorState deserializeState(ByteSlice bytes, List<SqlType> keyTypes) {
        return deserializeState(bytes, keyTypes, StateStore.createUnlimited());
    }
}
