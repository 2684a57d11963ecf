package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a batch of groups.
 *
 * <pre>
 * | for each state of the GroupLayout: byte count: varint | its partial columns, as by ColumnCodec |
 * </pre>
 *
 * <p>The positions of FIRST_VALUE and LAST_VALUE would be most of a bar's bytes. Groups that have all rows of an interval of event order
 * need only one common position in that interval, which takes no bytes. Ordered groups have none, and neither have the formats 1 to 3.
 */
public final class GroupCodec {
    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 16;

    private final GroupStore store;
    private final List<SharedAccumulator> accumulators;
    private final GroupLayout layout;
    private final Map<GroupLayout, Decoder> decoders = new HashMap<>();
    private ByteWriter buffer = new ByteWriter();
    private @Nullable Decoder latestDecoder;

    GroupCodec(GroupStore store, List<SharedAccumulator> accumulators) {
        this.store = store;
        this.accumulators = accumulators;
        layout = new GroupLayout(
                accumulators.stream().map(SharedAccumulator::getStateNames).toList());
    }

    public GroupLayout getLayout() {
        return layout;
    }

    /** Writes at most {@link Vector#BATCH_CAPACITY} groups, with {@code commonPosition} in place of their positions unless it is null. */
    public void writeGroups(ByteWriter target, int[] groups, int groupCount, @Nullable Position commonPosition) {
        store.prefetchGroups(groups, groupCount);
        for (SharedAccumulator shared : accumulators) {
            buffer.setLength(0);
            Vector[] partials = shared.computePartials(groups, groupCount);
            if (commonPosition != null && shared.accumulator() instanceof FirstLastAccumulator) {
                FirstLastAccumulator.fillPositions(partials, groupCount, commonPosition);
            }
            for (Vector partial : partials) {
                ColumnCodec.writeRows(buffer, partial, groupCount);
            }
            target.writeSlice(buffer.toSlice());
            if (buffer.getLength() > MAX_KEPT_BUFFER_BYTES) {
                buffer = new ByteWriter();
                discardPartials(shared);
            }
        }
    }

    /** Returns the decoder of groups that were written with {@code writtenLayout}. The states that it lacks stay empty. */
    public Decoder getDecoder(GroupLayout writtenLayout) {
        if (latestDecoder == null || !latestDecoder.writtenLayout.equals(writtenLayout)) {
            latestDecoder =
                    decoders.computeIfAbsent(writtenLayout, _ -> new Decoder(writtenLayout, /* legacy= */ false));
        }
        return latestDecoder;
    }

    /** Is {@link #getDecoder} for the formats 1 to 3, whose columns are as by {@link VectorCodec}. */
    public Decoder createLegacyDecoder(GroupLayout writtenLayout) {
        return new Decoder(writtenLayout, /* legacy= */ true);
    }

    private static void discardPartials(SharedAccumulator shared) {
        for (Vector partial : shared.partials()) {
            SharedAccumulator.resetVector(partial, 0);
        }
    }

    /** Reads groups of one layout. */
    public final class Decoder {
        private final GroupLayout writtenLayout;
        private final List<SharedAccumulator> targets;
        private final int[] stateIndexes;
        private final boolean legacy;
        private final AggregateTable.Input input;

        private Decoder(GroupLayout writtenLayout, boolean legacy) {
            this.legacy = legacy;
            this.writtenLayout = writtenLayout;
            targets = accumulators.stream()
                    .filter(shared -> writtenLayout.findState(shared.getStateNames()) >= 0)
                    .toList();
            stateIndexes = targets.stream()
                    .mapToInt(shared -> writtenLayout.findState(shared.getStateNames()))
                    .toArray();
            input = BatchAdder.bindOwnPartials(store, targets);
        }

        /**
         * Reads the next {@code writtenCount} groups, and adds those at the rows of {@code batch} to its groups.
         *
         * @param paneStart replaces the positions that were omitted
         */
        public void readGroups(ByteReader source, int writtenCount, GroupedRows batch, Position paneStart) {
            ByteSlice[] states = writtenLayout.readStates(source);
            if (batch.size() == 0) {
                return;
            }
            for (int i = 0; i < stateIndexes.length; i++) {
                readPartials(new ByteReader(states[stateIndexes[i]]), writtenCount, paneStart, targets.get(i));
            }
            input.addRows(batch);
            for (int i = 0; i < stateIndexes.length; i++) {
                if (states[stateIndexes[i]].length() > MAX_KEPT_BUFFER_BYTES) {
                    discardPartials(targets.get(i));
                }
            }
        }

        /** Reads the next groups, and adds or removes their {@link AggregateTable.Scope#VALUE_SETS}, which are those of this codec. */
        public void readMultiplicities(ByteReader source, GroupedRows batch, int change) {
            ByteSlice[] states = writtenLayout.readStates(source);
            for (int i = 0; i < stateIndexes.length; i++) {
                SharedAccumulator target = targets.get(i);
                readPartials(new ByteReader(states[stateIndexes[i]]), batch.size(), Position.BEGINNING, target);
                ((ValueSetAccumulator.Incremental) target.accumulator())
                        .addMultiplicities(target.partials()[0], batch, change);
                discardPartials(target);
            }
        }

        private void readPartials(ByteReader source, int rowCount, Position paneStart, SharedAccumulator shared) {
            Vector[] partials = shared.partials();
            discardPartials(shared);
            int columnCount = 0;
            while (columnCount < partials.length && source.getRemaining() > 0) {
                if (legacy) {
                    VectorCodec.readRows(source, partials[columnCount++], rowCount);
                } else {
                    ColumnCodec.readRows(source, partials[columnCount++], rowCount);
                }
            }
            if (columnCount < partials.length) {
                FirstLastAccumulator.fillPositions(partials, rowCount, paneStart);
            }
        }
    }
}
