package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.over.history.RowHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the calls of a group to the structures of its state. A call keeps its assignment for life, so a plan change rewrites no
 * state. The layout depends only on the sequence of plans, and so is equal in all shards.
 *
 * <pre>
 * | next ID | structure count | for each: ID | column count | epoch | call count | for each call: name | lane | columns |
 * </pre>
 */
final class GroupLayout {
    private final SortedMap<Integer, Structure> structuresById = new TreeMap<>();
    private final Map<String, Assignment> assignmentsByName = new HashMap<>();
    private int nextId;

    /** {@code columns} has the column of a history for each input of the call. */
    record Assignment(int structureId, int lane, List<Integer> columns) {}

    /** One stored structure, and the calls that use it. */
    static final class Structure {
        final int id;
        final List<GroupCall> calls = new ArrayList<>();

        /** The columns of a history. An element is null if no call reads it any more. */
        final List<@Nullable Expression> columns = new ArrayList<>();

        /** The latest start of any call that the structure had in earlier plans, or null if it is new. */
        private @Nullable Long storedEpoch;

        Structure(int id) {
            this.id = id;
        }

        GroupCall getFirstCall() {
            return calls.getFirst();
        }

        /** Returns the latest start of the calls. */
        long getEpoch() {
            return calls.stream().mapToLong(GroupCall::getStartNanos).max().orElseThrow();
        }

        long getMaxPreceding() {
            return calls.stream()
                    .mapToLong(call -> call.getFrame().preceding())
                    .max()
                    .orElseThrow();
        }
    }

    private GroupLayout() {}

    /** Returns the layout of those of {@code calls} that {@code stored} has, which is empty or what {@link #writeTo} wrote. */
    static GroupLayout readFrom(ByteSlice stored, List<GroupCall> calls) {
        GroupLayout layout = new GroupLayout();
        if (stored.length() == 0) {
            return layout;
        }
        Map<String, GroupCall> callsByName = calls.stream().collect(Collectors.toMap(GroupCall::getName, call -> call));
        ByteReader source = new ByteReader(stored);
        layout.nextId = source.readVarintAsInt();
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            Structure structure = new Structure(source.readVarintAsInt());
            structure.columns.addAll(Collections.nCopies(source.readVarintAsInt(), null));
            structure.storedEpoch = source.readVarint();
            for (int callCount = source.readVarintAsInt(); callCount > 0; callCount--) {
                GroupCall call = callsByName.get(source.readString());
                int lane = source.readVarintAsInt();
                int columnCount = source.readVarintAsInt();
                List<Integer> columns = Stream.generate(source::readVarintAsInt)
                        .limit(columnCount)
                        .toList();
                if (call != null) {
                    layout.assignCall(call, structure, lane, columns);
                }
            }
        }
        return layout;
    }

    void writeTo(ByteWriter target) {
        target.writeVarint(nextId);
        target.writeVarint(structuresById.size());
        for (Structure structure : structuresById.values()) {
            target.writeVarint(structure.id);
            target.writeVarint(structure.columns.size());
            target.writeVarint(
                    Math.max(structure.getEpoch(), Objects.requireNonNullElse(structure.storedEpoch, Long.MIN_VALUE)));
            target.writeVarint(structure.calls.size());
            for (GroupCall call : structure.calls) {
                target.writeString(call.getName());
                target.writeVarint(getAssignment(call).lane());
                target.writeVarint(getAssignment(call).columns().size());
                getAssignment(call).columns().forEach(target::writeVarint);
            }
        }
    }

    /** Assigns those of {@code calls} that have no assignment, and returns this layout. */
    GroupLayout addCalls(List<GroupCall> calls) {
        Map<List<?>, List<GroupCall>> callsByFrame = new LinkedHashMap<>();
        Map<List<?>, Structure> dequesByArgument = new HashMap<>();
        for (Structure deques : listStructures(CallStorage.DEQUES)) {
            dequesByArgument.put(identifyDeques(deques.getFirstCall()), deques);
        }
        for (GroupCall call : calls) {
            switch (assignmentsByName.containsKey(call.getName()) ? CallStorage.NONE : call.getStorage()) {
                case NONE -> {}
                case HISTORY ->
                    callsByFrame
                            .computeIfAbsent(
                                    List.of(
                                            call.operatorIndex(),
                                            call.getFrame(),
                                            call.getStartNanos(),
                                            call.demand() == null),
                                    _ -> new ArrayList<>())
                            .add(call);
                case DEQUES ->
                    assignCall(
                            call,
                            dequesByArgument.computeIfAbsent(identifyDeques(call), _ -> new Structure(nextId++)),
                            0,
                            List.of());
                case CUMULATIVE -> assignCall(call, new Structure(nextId++), 0, List.of());
            }
        }
        callsByFrame.values().forEach(this::addFrame);
        return this;
    }

    List<Structure> listStructures() {
        return List.copyOf(structuresById.values());
    }

    List<Structure> listStructures(CallStorage storage) {
        return structuresById.values().stream()
                .filter(structure -> structure.getFirstCall().getStorage() == storage)
                .toList();
    }

    int countCalls(int structureId) {
        return Objects.requireNonNull(structuresById.get(structureId)).calls.size();
    }

    Assignment getAssignment(GroupCall call) {
        return Objects.requireNonNull(assignmentsByName.get(call.getName()), call::getName);
    }

    /** Returns true if each call of {@code other} has the same assignment here. */
    boolean includesLayout(GroupLayout other) {
        return assignmentsByName.entrySet().containsAll(other.assignmentsByName.entrySet());
    }

    /** Returns the calls of each lane of a history. */
    List<List<GroupCall>> listLanes(Structure history) {
        List<List<GroupCall>> lanes = new ArrayList<>();
        for (GroupCall call : history.calls) {
            while (lanes.size() <= getAssignment(call).lane()) {
                lanes.add(new ArrayList<>());
            }
            lanes.get(getAssignment(call).lane()).add(call);
        }
        return lanes;
    }

    /** A later call finds its first row in a bounded deque by its time. An unbounded one has only the extreme. */
    private static List<?> identifyDeques(GroupCall call) {
        return call.getFrame().preceding() == Frame.UNBOUNDED
                ? List.of(call.getName())
                : List.of(
                        call.operatorIndex(),
                        call.getCall().aggregate().function(),
                        call.listInputs(),
                        call.getFrame().unit());
    }

    /** The calls of one frame share a cursor, so their arguments are the columns of one history. */
    private void addFrame(List<GroupCall> calls) {
        GroupCall first = calls.getFirst();
        List<Expression> columns = Stream.concat(
                        first.getFrame().unit() == Frame.Unit.RANGE ? Stream.of(PhysicalOperator.TIME) : Stream.empty(),
                        calls.stream().flatMap(call -> call.listInputs().stream()))
                .distinct()
                .toList();
        if (columns.size() > RowHistory.MAX_COLUMN_COUNT) {
            addFrame(calls.subList(0, calls.size() / 2));
            addFrame(calls.subList(calls.size() / 2, calls.size()));
            return;
        }
        for (Structure history : listStructures(CallStorage.HISTORY)) {
            Optional<Integer> lane = suitsFrame(history, first, columns) ? findLane(history, first) : Optional.empty();
            if (lane.isPresent()) {
                assignCalls(calls, history, lane.get());
                return;
            }
        }
        Structure history = new Structure(nextId++);
        history.columns.addAll(columns);
        assignCalls(calls, history, 0);
    }

    /**
     * Each lane costs a bit for every row that the longest frame retains, in the record of every key. So frames share a history only
     * if their lengths are similar, and if all or none are needed for just some keys.
     */
    private static boolean suitsFrame(Structure history, GroupCall call, List<Expression> columns) {
        GroupCall member = history.getFirstCall();
        return member.getFrame().unit() == call.getFrame().unit()
                && member.getLengthClass() == call.getLengthClass()
                && member.fitsRing() == call.fitsRing()
                && (member.demand() == null) == (call.demand() == null)
                && history.columns.size() == columns.size()
                && new HashSet<>(history.columns).containsAll(columns);
    }

    /**
     * Only its epochs hide a lane's earlier bits, so an unused lane requires a start after all earlier ones. Calls with different
     * starts enter one plan only in an import, whose rows have no epochs, so they get different lanes.
     */
    private Optional<Integer> findLane(Structure history, GroupCall call) {
        boolean isLatest = history.storedEpoch == null || call.getStartNanos() > history.storedEpoch;
        BitSet usedLanes = new BitSet();
        for (GroupCall member : history.calls) {
            if (member.operatorIndex() == call.operatorIndex()
                    && (member.getStartNanos() == call.getStartNanos() || (history.storedEpoch != null && isLatest))) {
                return Optional.of(getAssignment(member).lane());
            }
            usedLanes.set(getAssignment(member).lane());
        }
        return Optional.of(usedLanes.nextClearBit(0)).filter(lane -> isLatest && lane < RowHistory.MAX_LANE_COUNT);
    }

    private void assignCalls(List<GroupCall> calls, Structure history, int lane) {
        for (GroupCall call : calls) {
            assignCall(
                    call,
                    history,
                    lane,
                    call.listInputs().stream().map(history.columns::indexOf).toList());
        }
    }

    private void assignCall(GroupCall call, Structure structure, int lane, List<Integer> columns) {
        structuresById.put(structure.id, structure);
        structure.calls.add(call);
        assignmentsByName.put(call.getName(), new Assignment(structure.id, lane, columns));
        if (call.getStorage() == CallStorage.HISTORY && call.getFrame().unit() == Frame.Unit.RANGE) {
            structure.columns.set(0, PhysicalOperator.TIME);
        }
        for (int index = 0; index < columns.size(); index++) {
            structure.columns.set(columns.get(index), call.listInputs().get(index));
        }
    }
}
