package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets several tasks compute the time slices of a key in parallel, by a prefix scan over three stages of each step.
 *
 * <ol>
 *   <li>A task reduces its slice to a <em>tail</em>, the state that its rows alone would leave.
 *   <li>The key's <em>combiner</em> takes the tails in task order. It answers each with the <em>boundary</em>, the state
 *       before that slice, and appends the tail. At a cut, it sends the final state to the key's owner.
 *   <li>A task loads the boundary into its {@link OverOperator}, computes the slice, and clears the key. The owner
 *       then loads any final state.
 * </ol>
 *
 * <p>So at a cut each operator holds exactly the keys that it owns, and checkpoints and plan changes are unaware
 * of slices. The combiner's copy starts from the state that the owner sends in the first step of a plan. If it
 * evicts a key, the final state of that key is empty, so that both count its later rows from 0.
 */
public final class SliceBoundaries {
    private final Supplier<OverOperator> operator;
    private final KeyEviction tailEviction;
    private final KeyEviction combinedEviction;
    private final Placement placement;

    private final StageLink.Outbox initialOutbox;
    private final StageLink.Outbox tailOutbox;
    private final StageLink.Outbox boundaryOutbox;
    private final StageLink.Outbox finalOutbox;

    private final IntSet tailKeyIds = new IntLinkedOpenHashSet();

    /** The keys of {@code combined} that have had rows since the last cut. */
    private final IntSet changedKeyIds = new IntLinkedOpenHashSet();

    private OverState tails;
    private OverState combined;
    private List<StageChannel.Frame> finalStates = List.of();
    private boolean initialStatesSent;

    /**
     * Where the state of a key is kept and combined.
     *
     * @param combinerOffset the distance from an owner's task index to that of its combiner. It differs between
     *     operators, so that one task does not combine a key for all of them.
     */
    public record Placement(
            StatefulOperator.KeyFilter slicedKeys, KeyGroupFunction keyGroups, int taskCount, int combinerOffset) {}

    /** Computes the key group of each row of {@code keys}, which has one vector per key of the operator. */
    @FunctionalInterface
    public interface KeyGroupFunction {
        int[] computeKeyGroups(Vector[] keys, int keyCount);
    }

    /** Shares no key table with the tails, whose stage can be in a later step. */
    private record CombinerInput(InputBinder source) implements BlockInput {
        @Override
        public InputBinder getSource() {
            return source;
        }

        @Override
        public <T> Supplier<T> shareInOrigin(Object key, Function<BatchScope, T> factory) {
            return BlockInput.super.shareInOrigin(List.of(CombinerInput.class, key), factory);
        }
    }

    /** {@code slicedInput} has the sliced rows that {@code operator} receives two stages later. */
    public SliceBoundaries(
            PhysicalOperator.Over plan,
            Supplier<OverOperator> operator,
            InputBinder slicedInput,
            Placement placement,
            StageLink toCombiners,
            StageLink fromCombiners) {
        this.placement = placement;
        this.operator = operator;
        // Nothing closes these copies, so their logs are in stores that the garbage collector frees.
        tailEviction = new KeyEviction(plan, BlockInput.ofBatches(slicedInput), StateStore::createUnlimited);
        combinedEviction = new KeyEviction(plan, new CombinerInput(slicedInput), StateStore::createUnlimited);
        tails = tailEviction.createState();
        combined = combinedEviction.createState();
        initialOutbox = toCombiners.addChannel(frames -> replaceStates(combined, frames));
        tailOutbox = toCombiners.addChannel(this::combineTails);
        boundaryOutbox = fromCombiners.addChannel(frames -> {
            OverState state = operator.get().getState();
            state.borrowedKeyIds.addAll(replaceStates(state, frames));
        });
        finalOutbox = fromCombiners.addChannel(frames -> finalStates = frames);
    }

    /** Begins the first stage. */
    public void beginTails(Step step) {
        tails.keys.beginStep(step);
    }

    /** Adds a batch of the sliced input, in the first stage. */
    public void addToTails(int rowCount) {
        tails.beginBlock(rowCount);
        KeyRuns runs = tails.keys.getRuns();
        tailKeyIds.addAll(IntArrayList.wrap(runs.getKeyIds(), runs.getCount()));
        tails.finishBlock();
    }

    /** Ends the first stage. */
    public void sendTails() {
        if (!initialStatesSent) {
            initialStatesSent = true;
            routeStates(initialOutbox, operator.get().getState(), listOwnedSlicedKeys(), placement.combinerOffset());
        }
        tails.keys.finishStep();
        if (tailKeyIds.isEmpty()) {
            return;
        }
        int[] keyIds = tailKeyIds.toIntArray();
        routeStates(tailOutbox, tails, keyIds, placement.combinerOffset());
        tails.clearStates(keyIds);
        tails.compactHistories();
        tailKeyIds.clear();
        tails = tailEviction.evictExpiredKeys(tails);
    }

    /** Begins the second stage of a step that is a cut. */
    public void beginCut(Step step) {
        combined.beginStep(step);
    }

    /** Ends the second stage of a step that is a cut. */
    public void sendFinalStates() {
        combined.keys.finishStep();
        if (combined.timeouts != null) {
            combined.timeouts.restartTimeouts(changedKeyIds.toIntArray());
        }
        OverState retained = combinedEviction.evictExpiredKeys(combined);
        if (!retained.equals(combined)) {
            IntSet liveKeyIds = IntSet.of(combined.listLiveKeys());
            int[] expiredKeyIds = IntStream.range(0, combined.keys.size())
                    .filter(keyId -> !liveKeyIds.contains(keyId))
                    .toArray();
            combined.clearStates(expiredKeyIds);
            changedKeyIds.addAll(IntArrayList.wrap(expiredKeyIds));
        }
        routeStates(finalOutbox, combined, changedKeyIds.toIntArray(), 0);
        changedKeyIds.clear();
        combined = retained;
    }

    /** Ends the third stage, after the operator has finished the step. */
    public void restoreOwnership() {
        if (finalStates.isEmpty()) {
            return;
        }
        OverState state = operator.get().getState();
        if (replaceStates(state, finalStates).intStream().anyMatch(keyId -> state.keys.getRowCount(keyId) == 0)) {
            state.snapshots.discardWrittenCounts();
        }
        finalStates = List.of();
    }

    int countCopiedKeys() {
        return tails.keys.size() + combined.keys.size();
    }

    private void combineTails(List<StageChannel.Frame> frames) {
        for (StageChannel.Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            int[] keyIds = combined.readKeys(source);
            boundaryOutbox.sendFrame(frame.sender(), boundaries -> combined.writeStates(boundaries, keyIds));
            combined.appendStates(source, keyIds);
            changedKeyIds.addAll(IntArrayList.wrap(keyIds));
        }

        combined.compactHistories();
    }

    private int[] listOwnedSlicedKeys() {
        int[] keyIds = operator.get().getState().snapshots.listChanges(true).keyIds();
        Vector[] keys = operator.get().getState().keys.gatherKeys(keyIds);
        return Arrays.stream(placement.slicedKeys().selectKeys(keys, keyIds.length))
                .map(index -> keyIds[index])
                .toArray();
    }

    /** Sends the state of each key to the task that is {@code taskOffset} after its owner. */
    private void routeStates(StageLink.Outbox outbox, OverState state, int[] keyIds, int taskOffset) {
        int[] keyGroups = placement.keyGroups().computeKeyGroups(state.keys.gatherKeys(keyIds), keyIds.length);
        Map<Integer, IntArrayList> keyIdsByOwner = new TreeMap<>();
        for (int i = 0; i < keyIds.length; i++) {
            keyIdsByOwner
                    .computeIfAbsent(KeyGroups.getOwner(keyGroups[i], placement.taskCount()), _ -> new IntArrayList())
                    .add(keyIds[i]);
        }
        keyIdsByOwner.forEach((owner, ownedKeyIds) -> outbox.sendFrame(
                (owner + taskOffset) % placement.taskCount(),
                frame -> state.writeStates(frame, ownedKeyIds.toIntArray())));
    }

    /** Overwrites the keys that {@code frames} have, and returns their IDs. */
    private static IntArrayList replaceStates(OverState state, List<StageChannel.Frame> frames) {
        IntArrayList replacedKeyIds = new IntArrayList();
        for (StageChannel.Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            int[] keyIds = state.readKeys(source);
            state.clearStates(keyIds);
            state.appendStates(source, keyIds);
            replacedKeyIds.addElements(replacedKeyIds.size(), keyIds);
        }
        return replacedKeyIds;
    }
}
