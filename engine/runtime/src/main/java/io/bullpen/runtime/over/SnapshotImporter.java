package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.history.Accumulators;
import io.bullpen.runtime.over.history.ExtremeDeques;
import io.bullpen.runtime.over.history.KeyedStructure;
import io.bullpen.runtime.over.history.Ranks;
import io.bullpen.runtime.over.history.RowBuffer;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.legacy.StoredSeries;
import io.bullpen.runtime.over.legacy.StoredSnapshot;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Adds the state of one operator in a checkpoint of formats 1 to 3 to that of its group, by appending the rows that it retained. */
final class SnapshotImporter {
    private final GroupState state;
    private final StoredSnapshot snapshot;
    private final StoredSeries times;

    /** Has the calls whose arguments the operator had. */
    private final Map<GroupCall, StoredSnapshot.Arguments> argumentsByCall = new HashMap<>();

    SnapshotImporter(GroupState state, List<GroupCall> calls, List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        this.state = state;
        snapshot = new StoredSnapshot(snapshotAndDeltas, state.getStored().getKeys(), filter);
        times = snapshot.readTimes();
        for (List<GroupCall> series : calls.stream()
                .collect(Collectors.groupingBy(
                        call -> List.of(call.operatorIndex(), call.listInputs()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()) {
            StoredSnapshot.Arguments arguments = snapshot.readArguments(
                    series.stream().map(GroupCall::getName).toList(),
                    series.getFirst().listInputs());
            if (arguments != null) {
                series.forEach(call -> argumentsByCall.put(call, arguments));
            }
        }
    }

    void importState() {
        state.getSweeper().restartTimeouts(snapshot.listKeyIds(), snapshot.listKeyIds().length);
        for (GroupLayout.Structure structure : state.getLayout().listStructures()) {
            for (List<GroupCall> lane : state.getLayout().listLanes(structure)) {
                List<GroupCall> calls =
                        lane.stream().filter(argumentsByCall::containsKey).toList();
                if (calls.isEmpty()) {
                    continue;
                }
                if (calls.getFirst().getFrame().preceding() == Frame.UNBOUNDED) {
                    importCumulativeStates(structure.id, calls.getFirst());
                    continue;
                }
                for (int keyId : snapshot.listKeyIds()) {
                    if (calls.getFirst().getStorage() == CallStorage.HISTORY) {
                        importLane(structure, calls, keyId);
                    } else {
                        importDeque(structure.id, calls, keyId);
                    }
                    state.getStored().releaseAddresses();
                }
            }
        }
    }

    private int countVisibleRows(GroupCall call, int keyId) {
        int count = getArguments(call).countVisibleRows(keyId, call.getStartNanos());
        return call.getFrame().unit() == Frame.Unit.RANGE ? Math.min(count, times.countRows(keyId)) : count;
    }

    private int countNeededRows(List<GroupCall> calls, int keyId) {
        return calls.stream()
                .mapToInt(call -> countVisibleRows(call, keyId))
                .max()
                .orElseThrow();
    }

    /** The calls of a lane have one start. A column has NULLs only in rows that have left the frames which read it. */
    private void importLane(GroupLayout.Structure structure, List<GroupCall> calls, int keyId) {
        int rowCount = countNeededRows(calls, keyId);
        if (rowCount == 0) {
            return;
        }
        ValueArray[] columns = new ValueArray[structure.columns.size()];
        int[] retainedCounts = new int[columns.length];
        Arrays.setAll(columns, _ -> new ValueArray());
        Arrays.stream(columns).forEach(column -> column.fillNulls(rowCount));
        for (GroupCall call : calls) {
            List<Integer> indexes = state.getLayout().getAssignment(call).columns();
            for (int input = 0; input < indexes.size(); input++) {
                StoredSeries series = getArguments(call).getSeries(input);
                if (series.countRows(keyId) > retainedCounts[indexes.get(input)]) {
                    retainedCounts[indexes.get(input)] = series.countRows(keyId);
                    columns[indexes.get(input)] = encodeValues(series.gatherLastRows(keyId, rowCount), rowCount);
                }
            }
        }
        if (calls.getFirst().getFrame().unit() == Frame.Unit.RANGE) {
            columns[0] = encodeValues(times.gatherLastRows(keyId, rowCount), rowCount);
        }
        RowHistory history = state.getStructure(structure.id, RowHistory.class);
        RowBuffer rows = new RowBuffer();
        rows.reset(columns, history.getLaneCount(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            rows.addToLane(state.getLayout().getAssignment(calls.getFirst()).lane(), row, 1);
        }
        history.appendRows(keyId, rows);
    }

    /** A ROWS frame has no times, so each row gets the latest start from which it is visible. */
    private void importDeque(int structureId, List<GroupCall> calls, int keyId) {
        int rowCount = countNeededRows(calls, keyId);
        if (rowCount == 0) {
            return;
        }
        long[] rowTimes = new long[rowCount];
        if (calls.getFirst().getFrame().unit() == Frame.Unit.RANGE) {
            rowTimes = times.gatherLastRows(keyId, rowCount).getWords();
        } else {
            Arrays.fill(rowTimes, Long.MIN_VALUE);
            for (GroupCall call : calls) {
                for (int row = rowCount - countVisibleRows(call, keyId); row < rowCount; row++) {
                    rowTimes[row] = Math.max(rowTimes[row], call.getStartNanos());
                }
            }
        }
        Vector values = getArguments(calls.getFirst()).getSeries(0).gatherLastRows(keyId, rowCount);
        appendToDeque(structureId, calls.getFirst(), keyId, values, rowCount, rowTimes);
    }

    private void importCumulativeStates(int structureId, GroupCall call) {
        Accumulators accumulators = new Accumulators(call.getCall(), state.getEncoder());
        for (var entry : getArguments(call)
                .readStates(call.getName(), accumulators::createState)
                .int2ObjectEntrySet()) {
            if (call.getStorage() == CallStorage.DEQUES) {
                Vector extreme = new Vector(call.getCall().aggregate().type());
                extreme.reset(1);
                accumulators.writeResult(entry.getValue(), extreme, 0);
                appendToDeque(structureId, call, entry.getIntKey(), extreme, 1, new long[1]);
            } else {
                ByteWriter part = new ByteWriter();
                entry.getValue().writeTo(part);
                state.getStructure(structureId, KeyedStructure.class)
                        .importPart(entry.getIntKey(), new ByteReader(part.toSlice()));
            }
            state.getStored().releaseAddresses();
        }
    }

    private void appendToDeque(
            int structureId, GroupCall call, int keyId, Vector values, int rowCount, long[] rowTimes) {
        Ranks ranks = new Ranks();
        boolean greatest = call.getCall().aggregate().function() == AggregateFunction.MAX;
        ranks.encodeValues(encodeValues(values, rowCount), rowCount, values.getType(), greatest);
        state.getStructure(structureId, ExtremeDeques.class).importRows(keyId, rowCount, ranks, rowTimes);
    }

    private ValueArray encodeValues(Vector source, int rowCount) {
        ValueArray values = new ValueArray();
        state.getEncoder().encodeVector(source, rowCount, values);
        return values;
    }

    private StoredSnapshot.Arguments getArguments(GroupCall call) {
        return Objects.requireNonNull(argumentsByCall.get(call));
    }
}
