package io.bullpen.faults.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The takeover of one shard while the other keeps its state, as {@code journal/shard-map.md} designs it.
 *
 * <p>There are two shards, and event times from 0 to {@code endTime}. In each step, a shard needs a chunk from both shards, and
 * has rows for its own output partition. The owner of shard 0 is the sequencer, and commits the checkpoints. A replaced copy
 * keeps running for good, because nothing tells a crash from a pause, but progress must not depend on it.
 *
 * @param maxReplicaCount the copies that start after the first two
 */
record ShardTakeoverModel(int endTime, int maxReplicaCount, Defect defect) {
    private static final int NONE = -1;

    /** A rule of the protocol that is left out. */
    enum Defect {
        NONE,
        READS_POSITION_BEFORE_FENCING,
        IDENTIFIES_CHUNKS_BY_START_ALONE,
        FOLLOWS_REPLACED_SEQUENCER,
        FORGETS_STEPS_OF_SURVIVORS,
        FORGETS_COMMITTED_POSITIONS,
        DISCARDS_CHUNKS_BEFORE_CHECKPOINT,
        RESTORES_ONLY_ONCE
    }

    /**
     * One worker's copy of a shard.
     *
     * @param start the checkpoint that it has restored
     * @param ends a bit for {@code start} and for the end of each later step that it knows. It has sent its chunks of those.
     * @param position what it believes to be committed, or {@link #NONE} until it is the owner
     * @param sequencer the index of the copy whose steps it accepts
     */
    record Copy(int shard, int start, int ends, int computed, int position, int sequencer) {
        int getLastEnd() {
            return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(ends);
        }

        /** Returns the end of the step that contains the rows just above {@code time}, or {@link #NONE}. */
        int findEndAfter(int time) {
            return time >= getLastEnd() ? NONE : time + 1 + Integer.numberOfTrailingZeros(ends >> (time + 1));
        }

        boolean hasEnd(int time) {
            return (ends >> time & 1) != 0;
        }

        Copy withEnds(int addedEnds) {
            return new Copy(shard, start, (ends | addedEnds) >> start << start, computed, position, sequencer);
        }

        Copy withComputed(int time) {
            return new Copy(shard, start, ends, time, position, sequencer);
        }

        Copy withPosition(int time) {
            return new Copy(shard, start, ends, computed, time, sequencer);
        }

        Copy withSequencer(int index) {
            return new Copy(shard, start, ends, computed, position, index);
        }
    }

    /**
     * What the log stores for one shard.
     *
     * @param owner the index of the copy that the shard map names
     * @param writer the index of the copy that is not fenced
     */
    record Shard(int owner, int writer, int position) {}

    /** {@code corrupt} is true once a row is missing or repeated, in the output or in the state. */
    record State(List<Copy> copies, List<Shard> shards, int checkpoint, boolean corrupt) {
        State withCopy(int index, UnaryOperator<Copy> change) {
            return new State(
                    replaceElement(copies, index, change.apply(copies.get(index))), shards, checkpoint, corrupt);
        }

        State withShard(int index, Shard shard) {
            return new State(copies, replaceElement(shards, index, shard), checkpoint, corrupt);
        }

        State markCorruptIf(boolean condition) {
            return new State(copies, shards, checkpoint, corrupt || condition);
        }

        boolean isOwner(int index) {
            return shards.get(copies.get(index).shard()).owner() == index;
        }

        /** Returns true if the last copy has not become an owner yet. */
        boolean hasReplica() {
            return copies.size() > 2 && !isOwner(copies.size() - 1);
        }

        /** A copy may have crashed from the moment at which it is fenced. */
        boolean isLive(int index) {
            return shards.get(copies.get(index).shard()).writer() <= index;
        }

        private static <T> List<T> replaceElement(List<T> elements, int index, T element) {
            List<T> changed = new ArrayList<>(elements);
            changed.set(index, element);
            return List.copyOf(changed);
        }
    }

    State createInitialState() {
        return new State(
                List.of(new Copy(0, 0, 1, 0, 0, 0), new Copy(1, 0, 1, 0, 0, 0)),
                List.of(new Shard(0, 0, 0), new Shard(1, 1, 0)),
                0,
                false);
    }

    boolean isComplete(State state) {
        return state.shards().stream().allMatch(shard -> shard.position() == endTime);
    }

    /** Lists the actions of all copies and of the leader, and the messages that may still be on their way. */
    List<StateSpace.Transition<State>> listTransitions(State state) {
        Transitions transitions = new Transitions(state);
        transitions.addLeaderActions();
        for (int index = 0; index < state.copies().size(); index++) {
            transitions.addSequencerActions(index);
            transitions.addStepReceipts(index);
            transitions.addComputations(index);
            transitions.addCommit(index);
            transitions.addRestore(index);
        }
        return transitions.all;
    }

    private final class Transitions {
        final List<StateSpace.Transition<State>> all = new ArrayList<>();
        private final State state;
        private final List<Copy> copies;

        Transitions(State state) {
            this.state = state;
            copies = state.copies();
        }

        /** A replica starts, its shard's writer is fenced, and then a version of the map makes it the owner at the stored position. */
        void addLeaderActions() {
            if (!state.hasReplica()) {
                for (int shard = 0; shard < 2 && copies.size() < 2 + maxReplicaCount; shard++) {
                    List<Copy> extended = new ArrayList<>(copies);
                    int start = state.checkpoint();
                    extended.add(new Copy(
                            shard,
                            start,
                            1 << start,
                            start,
                            NONE,
                            state.shards().getFirst().owner()));
                    add(
                            "start a replica of shard",
                            shard,
                            false,
                            new State(List.copyOf(extended), state.shards(), start, false));
                }
                return;
            }
            int index = copies.size() - 1;
            Copy replica = copies.get(index);
            Shard shard = state.shards().get(replica.shard());
            boolean fenced = shard.writer() == index;
            if (replica.position() == NONE && (fenced || defect == Defect.READS_POSITION_BEFORE_FENCING)) {
                add(
                        "read the position for",
                        index,
                        true,
                        state.withCopy(index, copy -> copy.withPosition(shard.position())));
            } else if (fenced) {
                add(
                        "activate",
                        index,
                        true,
                        state.withShard(replica.shard(), new Shard(index, index, shard.position())));
            }
            if (!fenced) {
                add(
                        "fence for",
                        index,
                        true,
                        state.withShard(replica.shard(), new Shard(shard.owner(), index, shard.position())));
            }
        }

        void addSequencerActions(int index) {
            Copy sequencer = copies.get(index);
            if (sequencer.sequencer() == index) {
                for (int end = sequencer.getLastEnd() + 1; end <= endTime; end++) {
                    int bit = 1 << end;
                    add(
                            "announce a step in",
                            index,
                            state.isLive(index),
                            state.withCopy(index, copy -> copy.withEnds(bit)));
                }
                addCheckpoints(index);
            } else if (sequencer.shard() == 0 && state.isOwner(index)) {
                addStepCollection(index);
            }
        }

        /** A new sequencer makes the other live copies ignore its predecessor, and keeps every step end that they know. */
        private void addStepCollection(int index) {
            State next = state;
            int ends = 0;
            for (int other = 0; other < copies.size(); other++) {
                Copy copy = copies.get(other);
                if (other == index || state.isLive(other)) {
                    next = next.withCopy(other, _ -> copy.withSequencer(index));
                    ends |= defect == Defect.FORGETS_STEPS_OF_SURVIVORS ? 0 : copy.ends();
                }
            }
            // The other shard's writer may be between its fence and its successor, so the positions come from the log.
            for (Shard shard : state.shards()) {
                ends |= defect == Defect.FORGETS_COMMITTED_POSITIONS ? 0 : 1 << shard.position();
            }
            int knownEnds = ends | 1 << state.checkpoint();
            add(
                    "collect the steps in",
                    index,
                    state.isLive(index),
                    next.withCopy(index, copy -> copy.withEnds(knownEnds)));
        }

        /** A replaced copy's files are as good as its successor's, but only at the end of a step that this sequencer has kept. */
        private void addCheckpoints(int index) {
            for (int time = state.checkpoint() + 1; time <= endTime && state.isLive(index); time++) {
                int end = time;
                if (copies.get(index).hasEnd(end)
                        && IntStream.range(0, 2)
                                .allMatch(shard -> state.shards().get(shard).position() >= end
                                        && copies.stream()
                                                .anyMatch(copy -> copy.shard() == shard
                                                        && copy.hasEnd(end)
                                                        && copy.computed() >= end))) {
                    add("commit a checkpoint in", index, false, new State(copies, state.shards(), end, false));
                }
            }
        }

        void addStepReceipts(int index) {
            Copy receiver = copies.get(index);
            int start = receiver.getLastEnd();
            for (int sender = 0; sender < copies.size(); sender++) {
                Copy sequencer = copies.get(sender);
                int end = sequencer.findEndAfter(start);
                if (sequencer.sequencer() == sender
                        && (receiver.sequencer() == sender || defect == Defect.FOLLOWS_REPLACED_SEQUENCER)
                        && sequencer.hasEnd(start)
                        && end != NONE) {
                    add(
                            "receive a step in",
                            index,
                            state.isLive(index) && state.isLive(sender) && start >= state.checkpoint(),
                            state.withCopy(index, copy -> copy.withEnds(1 << end)));
                }
            }
        }

        /** Any copy's chunk will do. Only a live sender can repeat one, and only above the last checkpoint. */
        void addComputations(int index) {
            Copy receiver = copies.get(index);
            int start = receiver.computed();
            int end = receiver.findEndAfter(start);
            for (int other = 0; other < copies.size() && end != NONE; other++) {
                Copy sender = copies.get(other);
                int chunkEnd = sender.hasEnd(start) ? sender.findEndAfter(start) : NONE;
                int retainedFrom =
                        defect == Defect.DISCARDS_CHUNKS_BEFORE_CHECKPOINT ? sender.computed() : state.checkpoint();
                if (sender.shard() != receiver.shard()
                        && (chunkEnd == end
                                || (chunkEnd != NONE && defect == Defect.IDENTIFIES_CHUNKS_BY_START_ALONE))) {
                    add(
                            "compute a step in",
                            index,
                            state.isLive(index)
                                    && state.isLive(other)
                                    && (start >= retainedFrom || (index < 2 && other < 2)),
                            state.withCopy(index, copy -> copy.withComputed(end))
                                    .markCorruptIf(chunkEnd != end));
                }
            }
        }

        /** An owner drops the steps up to its position, and commits the next one whole. */
        void addCommit(int index) {
            Copy writer = copies.get(index);
            Shard shard = state.shards().get(writer.shard());
            int end = writer.findEndAfter(writer.position());
            if (shard.owner() == index && shard.writer() == index && end != NONE && end <= writer.computed()) {
                add(
                        "commit in",
                        index,
                        true,
                        state.withCopy(index, copy -> copy.withPosition(end))
                                .withShard(writer.shard(), new Shard(index, index, end))
                                .markCorruptIf(
                                        writer.position() != shard.position() || !writer.hasEnd(shard.position())));
            }
        }

        /** A copy that a checkpoint has overtaken finds its chunks discarded, and restores that checkpoint. */
        void addRestore(int index) {
            Copy copy = copies.get(index);
            int start = state.checkpoint();
            if (copy.computed() < start && state.isLive(index) && defect != Defect.RESTORES_ONLY_ONCE) {
                Copy restored = new Copy(copy.shard(), start, copy.ends(), start, copy.position(), copy.sequencer());
                add("restore again in", index, true, state.withCopy(index, _ -> restored.withEnds(1 << start)));
            }
        }

        private void add(String action, int index, boolean reliable, State next) {
            all.add(new StateSpace.Transition<>(action + " " + index, reliable, next));
        }
    }
}
