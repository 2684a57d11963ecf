package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.OperatorState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets several shards compute the time slices of a key in parallel, by a prefix scan over three stages of each step.
 *
 * <ol>
 *   <li>A shard reduces its slice to a <em>tail</em>, the state that its rows alone would leave.
 *   <li>The key's <em>combiner</em> takes the tails in shard order. It answers each with the <em>boundary</em>, the state
 *       before that slice, and appends the tail. At a cut, it sends the final state to the key's owner.
 *   <li>A shard loads the boundary into its {@link FrameGroup}, computes the slice, and removes the key. The owner
 *       then loads any final state.
 * </ol>
 *
 * <p>So at a cut each group holds exactly the keys that it owns, and checkpoints and plan changes are unaware of slices. The
 * combiner is in the owner's shard, and its copy starts from the owner's state in the first step of a graph. So one shard can start
 * from a checkpoint while the others keep running.
 */
public final class SliceBoundaries {
    private final FrameGroup group;
    private final FrameGroup tails;
    private final Placement placement;

    private final StageLink.Outbox initialOutbox;
    private final StageLink.Outbox tailOutbox;
    private final StageLink.Outbox boundaryOutbox;
    private final StageLink.Outbox finalOutbox;

    /** The keys of {@code combined} that have had rows since the last cut. */
    private final BitSet changedKeyIds = new BitSet();

    /** Is null before the first step. */
    private @Nullable GroupState combined;

    private List<StageChannel.Frame> finalStates = List.of();

    /** Where the state of a key is kept and combined. */
    public record Placement(KeyFilter slicedKeys, KeyGroupFunction keyGroups, int taskCount) {}

    /** Computes the key group of each row of {@code keys}, which has one vector per key of the operators. */
    @FunctionalInterface
    public interface KeyGroupFunction {
        int[] computeKeyGroups(Vector[] keys, int keyCount);
    }

    /** {@code tails} has the same plans as {@code group} and no state, and gets the sliced rows two stages earlier. */
    public SliceBoundaries(
            FrameGroup group, FrameGroup tails, Placement placement, StageLink toCombiners, StageLink fromCombiners) {
        this.group = group;
        this.tails = tails;
        this.placement = placement;
        initialOutbox = toCombiners.addChannel(frames -> replaceStates(getCombined(), frames));
        tailOutbox = toCombiners.addChannel(this::combineTails);
        boundaryOutbox =
                fromCombiners.addChannel(frames -> group.markBorrowed(replaceStates(group.getState(), frames)));
        finalOutbox = fromCombiners.addChannel(frames -> finalStates = frames);
    }

    /** Begins the first stage. */
    public void beginTails(Step step) {
        if (combined == null) {
            openStates();
            routeStates(initialOutbox, group.getState(), listOwnedSlicedKeys());
        }
        tails.getState().getStored().getStoredKeys().maintainTable();
        tails.beginStep(step);
    }

    /** Follows each batch of the tails, in the first stage. */
    public void finishTile(int rowCount) {
        tails.acceptBatch(rowCount);
        tails.getState().getStored().releaseAddresses();
    }

    /** Ends the first stage. */
    public void sendTails() {
        GroupState state = tails.getState();
        int[] keyIds = listKeys(state);
        routeStates(tailOutbox, state, keyIds);
        state.removeKeys(keyIds);
        state.getSweeper().finishStep();
        state.getStored().releaseAddresses();
    }

    /** Begins the second stage. */
    public void beginCombining(Step step) {
        getCombined().getStored().getStoredKeys().maintainTable();
        getCombined().getSweeper().beginStep(step.end().timeNanos());
    }

    /** Ends the second stage. */
    public void finishCombining(Step step) {
        if (step.cut()) {
            routeStates(finalOutbox, getCombined(), changedKeyIds.stream().toArray());
            changedKeyIds.clear();
        }
        getCombined().getSweeper().finishStep();
        getCombined().getStored().releaseAddresses();
    }

    /** Ends the third stage, after the group has finished the step. */
    public void restoreOwnership() {
        replaceStates(group.getState(), finalStates);
        finalStates = List.of();
    }

    /** Is {@link FrameGroup#abandonAddresses} for the tails and the combiner. */
    public void abandonAddresses() {
        tails.abandonAddresses();
        if (combined != null) {
            combined.getStored().abandonAddresses();
        }
    }

    int countCopiedKeys() {
        return tails.getState().getStored().getKeys().countKeys()
                + getCombined().getStored().getKeys().countKeys();
    }

    private GroupState getCombined() {
        return Objects.requireNonNull(combined);
    }

    private void openStates() {
        OperatorState tailState = createState();
        tailState.setHeader(group.describeLayout());
        tails.tryOpenState(tailState);
        tailState.getStoredKeys().addMarker(tails::markLiveKeys);
        GroupState copy = group.openCopy(createState());
        copy.getStored().getStoredKeys().addMarker(keyIds -> {
            copy.markKeys(keyIds);
            keyIds.or(changedKeyIds);
        });
        copy.getStored().releaseAddresses();
        combined = copy;
    }

    private OperatorState createState() {
        OperatorState model = group.getState().getStored();
        OperatorState created =
                OperatorState.create(model.getStore(), model.getKeys().getTypes());
        group.addReleaseAction(() -> {
            created.abandonAddresses();
            created.close();
        });
        return created;
    }

    private void combineTails(List<StageChannel.Frame> frames) {
        GroupState state = getCombined();
        for (StageChannel.Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            int[] keyIds = state.readKeys(source);
            boundaryOutbox.sendFrame(frame.sender(), boundaries -> state.writeStates(boundaries, keyIds));
            state.appendStates(source, keyIds);
            Arrays.stream(keyIds).forEach(changedKeyIds::set);
            state.getStored().releaseAddresses();
        }
    }

    private int[] listOwnedSlicedKeys() {
        int[] keyIds = listKeys(group.getState());
        Vector[] keys = group.getState().getStored().getKeys().gatherKeys(keyIds, keyIds.length);
        return Arrays.stream(placement.slicedKeys().selectKeys(keys, keyIds.length))
                .map(index -> keyIds[index])
                .toArray();
    }

    private static int[] listKeys(GroupState state) {
        BitSet keyIds = new BitSet();
        state.markKeys(keyIds);
        return keyIds.stream().toArray();
    }

    /** Sends the state of each key to its owner. */
    private void routeStates(StageLink.Outbox outbox, GroupState state, int[] keyIds) {
        KeyTable keys = state.getStored().getKeys();
        int[] keyGroups = placement.keyGroups().computeKeyGroups(keys.gatherKeys(keyIds, keyIds.length), keyIds.length);
        Map<Integer, IntArrayList> keyIdsByOwner = new TreeMap<>();
        for (int i = 0; i < keyIds.length; i++) {
            keyIdsByOwner
                    .computeIfAbsent(KeyGroups.getOwner(keyGroups[i], placement.taskCount()), _ -> new IntArrayList())
                    .add(keyIds[i]);
        }
        keyIdsByOwner.forEach((owner, ownedKeyIds) ->
                outbox.sendFrame(owner, frame -> state.writeStates(frame, ownedKeyIds.toIntArray())));
        state.getStored().releaseAddresses();
    }

    /** Overwrites the keys that {@code frames} have, and returns their IDs. */
    private static int[] replaceStates(GroupState state, List<StageChannel.Frame> frames) {
        IntArrayList replacedKeyIds = new IntArrayList();
        for (StageChannel.Frame frame : frames) {
            ByteReader source = new ByteReader(frame.bytes());
            int[] keyIds = state.readKeys(source);
            state.removeKeys(keyIds);
            state.appendStates(source, keyIds);
            state.getStored().releaseAddresses();
            replacedKeyIds.addElements(replacedKeyIds.size(), keyIds);
        }
        return replacedKeyIds.toIntArray();
    }
}
