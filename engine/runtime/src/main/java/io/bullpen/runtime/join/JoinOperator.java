package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.join.legacy.JoinSnapshot;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.OperatorState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Join} on the batches of both inputs, which it tells apart by {@link Join#INPUT_INDEX}. It stores the rows of a
 * step, and joins them key by key when the step ends. Rows never change, and the time alone decides which are still needed and
 * which results have been emitted.
 *
 * <pre>
 * header: | time before which all results are emitted: int64 | {@link JoinInput.Header} of the left and of the right input |
 * </pre>
 */
public final class JoinOperator implements KeyedOperator {
    private static final int PREFETCHED_KEY_COUNT = 64;
    private static final int MAX_PAGE_BYTES = 1 << 16;

    /** A longer interval retains nearly all rows of a step, and has many partners to search for each batch. */
    private static final long MAX_PRUNED_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();

    private final Join plan;
    private final JoinRange range;
    private final ColumnReader inputIndexes;
    private final BoundColumns keyColumns;
    private final JoinInput left;
    private final JoinInput right;
    private final JoinOutput output;
    private final KeyJoiner joiner;
    private @Nullable OperatorState state;

    /** The keys that may have a result in this step. */
    private final IntArrayList dueKeyIds = new IntArrayList();

    private final BitSet isDue = new BitSet();
    private final int[] prefetchedKeyIds = new int[PREFETCHED_KEY_COUNT];

    /** The index of the due key with which {@link #tryFinishStep} continues, or -1 before its first call. */
    private int nextKeyIndex = -1;

    /** The time before which that key's results have been emitted. */
    private long nextKeyNanos;

    /** The time before which all results have been emitted. */
    private long finishedNanos = Long.MIN_VALUE;

    /** By input index. An element is null unless that input is pruned when it follows the other. */
    private final @Nullable RowPruner[] pruners = new RowPruner[2];

    private long stepEndNanos;

    /** The input of the step's last batch, or null before the first. */
    private @Nullable JoinInput currentInput;

    /** The input whose rows of the step have been finished, so that the other is pruned. */
    private @Nullable JoinInput completeInput;

    public JoinOperator(Join plan, BatchScope input, BatchConsumer downstream) {
        this.plan = plan;
        range = plan.range();
        inputIndexes = input.bind(Join.INPUT_INDEX);
        keyColumns = new BoundColumns(plan.keys(), input);
        PairDemands demands = new PairDemands(plan);
        left = new JoinInput(plan, 0, demands, input);
        right = new JoinInput(plan, 1, demands, input);
        output = new JoinOutput(plan, () -> getState().getKeys(), left, right, input.getPool(), downstream);
        joiner = new KeyJoiner(plan, demands, left, right, output);
    }

    /**
     * Declares that in each step all batches of one input precede those of the other. The join then stores fewer rows of the later one.
     * The scopes have the batches of the inputs, under their own column names.
     */
    public void declareSuccessiveInputs(BatchScope leftScope, BatchScope rightScope) {
        left.shareRuns(leftScope, plan.listInputKeys(0));
        right.shareRuns(rightScope, plan.listInputKeys(1));
        if (range.asOf()) {
            pruners[1] = new AsOfPruner(left, range.upperNanos());
        } else if (range.getRetentionNanos() <= MAX_PRUNED_RETENTION_NANOS) {
            pruners[0] =
                    plan.outer() ? null : new IntervalPruner(left, right, -range.upperNanos(), -range.lowerNanos());
            pruners[1] = new IntervalPruner(right, left, range.lowerNanos(), range.upperNanos());
        }
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public boolean tryOpenState(OperatorState candidate) {
        Header header = candidate.getHeader().length() == 0 ? null : Header.decode(candidate.getHeader());
        if (header != null
                && !(header.left().format().equals(left.getFormat())
                        && header.right().format().equals(right.getFormat()))) {
            return false;
        }
        state = candidate;
        finishedNanos = header == null ? Long.MIN_VALUE : header.finishedNanos();
        left.openState(candidate, header == null ? null : header.left());
        right.openState(candidate, header == null ? null : header.right());
        return true;
    }

    @Override
    public void writeHeader(ByteWriter target) {
        target.writeLong(finishedNanos);
        left.writeHeader(target);
        right.writeHeader(target);
    }

    @Override
    public void copyKeys(OperatorState source, KeyMapping keys) {
        Header header = Header.decode(source.getHeader());
        left.copyKeys(source, header.left(), keys);
        right.copyKeys(source, header.right(), keys);
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        left.markLiveKeys(keyIds, Long.MIN_VALUE);
        right.markLiveKeys(keyIds, findFirstRightNanos(finishedNanos));
    }

    @Override
    public void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        JoinSnapshot snapshot = new JoinSnapshot(snapshotAndDeltas, getState().getKeys(), filter);
        JoinSnapshot.Rows leftRows = snapshot.readRows(0, left.getColumns());
        left.importRows(leftRows.columns(), leftRows.keyIds(), /* areSuperseded= */ false);
        JoinSnapshot.Rows rightRows = snapshot.readRows(1, right.getColumns());
        boolean matchesLatest = range.asOf() && (range.upperNanos() == 0 || range.upperNanos() == -1);
        right.importRows(rightRows.columns(), rightRows.keyIds(), matchesLatest);
    }

    @Override
    public long getRetainedBytes() {
        return left.getHeapBytes()
                + right.getHeapBytes()
                + joiner.getHeapBytes()
                + (pruners[0] == null ? 0 : pruners[0].getHeapBytes())
                + (pruners[1] == null ? 0 : pruners[1].getHeapBytes())
                + (long) dueKeyIds.elements().length * Integer.BYTES;
    }

    @Override
    public void beginStep(Step step) {
        finishedNanos = step.start().timeNanos();
        stepEndNanos = step.end().timeNanos();
        currentInput = null;
        completeInput = null;
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (rowCount == 0) {
            return;
        }
        int inputIndex = (int) inputIndexes.read().getWords()[0];
        JoinInput input = inputIndex == 0 ? left : right;
        if (input == completeInput) {
            throw new IllegalStateException(
                    "input %d of a join has continued after the other input began".formatted(inputIndex));
        }
        RowPruner pruner = pruners[inputIndex];
        if (pruner != null && currentInput != null && currentInput != input) {
            beginPruning(pruner, input, currentInput);
        }
        currentInput = input;
        if (pruner != null && completeInput != null) {
            input.appendPrunedBatch(keyColumns.readVectors(), pruner);
        } else {
            input.appendBatch(keyColumns.readVectors());
        }
    }

    @Override
    public void finishStep(Step step) {
        while (!tryFinishStep(step)) {
            getState().releaseAddresses();
        }
    }

    @Override
    public boolean tryFinishStep(Step step) {
        long endNanos = step.end().timeNanos();
        if (nextKeyIndex < 0) {
            for (JoinInput input : List.of(left, right)) {
                if (input != completeInput) {
                    input.finishRows(endNanos);
                }
            }
            listDueKeys(endNanos);
            nextKeyIndex = 0;
            nextKeyNanos = finishedNanos;
        }
        output.beginPart();
        boolean finished = tryJoinDueKeys(endNanos);
        output.finishPart(finished);
        if (finished) {
            nextKeyIndex = -1;
            finishedNanos = endNanos;
            left.expireRowsBefore(findFirstRetainedNanos(left, endNanos), step.cut());
            right.expireRowsBefore(findFirstRetainedNanos(right, endNanos), step.cut());
        }
        return finished;
    }

    /** Sets {@link #completeInput}, unless no row of {@code input} expires with the step, or {@code partners} may not fit in memory. */
    private void beginPruning(RowPruner pruner, JoinInput input, JoinInput partners) {
        long firstRetainedNanos = findFirstRetainedNanos(input, stepEndNanos);
        if (firstRetainedNanos > finishedNanos && partners.getLog().getLiveBytes() <= getMaxMappedBytes()) {
            completeInput = partners;
            partners.finishRows(stepEndNanos);
            pruner.beginRows(finishedNanos, firstRetainedNanos);
        }
    }

    private void listDueKeys(long endNanos) {
        dueKeyIds.clear();
        long firstLeftNanos = addSaturated(finishedNanos, -range.getDelayNanos());
        if (!joiner.hasRightProbes()) {
            addDueKeys(left, firstLeftNanos, addSaturated(endNanos, -range.getDelayNanos()));
        } else if (left.getLog().getLiveBytes() < right.getLog().getNewestSegmentBytes()) {
            // Every pair has a left row, and there are fewer of those.
            addDueKeys(left, firstLeftNanos, endNanos);
        } else {
            addDueKeys(right, finishedNanos, endNanos);
            addDueKeys(left, finishedNanos, range.lowerNanos() > 0 ? finishedNanos : endNanos);
        }
        dueKeyIds.forEach((int keyId) -> isDue.clear(keyId));
    }

    /** Adds the keys that may have a row in {@code input} from {@code startNanos} to before {@code endNanos}. */
    private void addDueKeys(JoinInput input, long startNanos, long endNanos) {
        RowLog log = input.getLog();
        if (startNanos < endNanos) {
            log.getSegments()
                    .visitOverlapping(
                            startNanos,
                            endNanos - 1,
                            segment -> log.visitChunks(segment, (keyId, _, chunk) -> {
                                if (!isDue.get(keyId) && hasDemandedRow(input, chunk, startNanos, endNanos)) {
                                    isDue.set(keyId);
                                    dueKeyIds.add(keyId);
                                }
                            }));
        }
    }

    private static boolean hasDemandedRow(JoinInput input, long chunk, long startNanos, long endNanos) {
        RowLog log = input.getLog();
        for (long row = log.getLastRow(chunk); row >= chunk + log.getHeaderBytes(); row -= log.getRowBytes()) {
            long timeNanos = RowFormat.getTime(row);
            if (timeNanos >= startNanos && timeNanos < endNanos && input.isDemanded(row)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false after enough pairs for one call, or when the pages that it has used should be allowed to leave memory. */
    private boolean tryJoinDueKeys(long endNanos) {
        long maxMappedBytes = getMaxMappedBytes();
        boolean fitsInMemory = getState().getLiveBytes() <= maxMappedBytes;
        long mappedBytes = 0;
        for (int prefetchedEnd = nextKeyIndex; nextKeyIndex < dueKeyIds.size(); ) {
            if (nextKeyIndex == prefetchedEnd) {
                if (output.isYieldDue() || (!fitsInMemory && mappedBytes > maxMappedBytes)) {
                    return false;
                }
                prefetchedEnd = Math.min(nextKeyIndex + PREFETCHED_KEY_COUNT, dueKeyIds.size());
                dueKeyIds.getElements(nextKeyIndex, prefetchedKeyIds, 0, prefetchedEnd - nextKeyIndex);
                right.prefetchKeys(prefetchedKeyIds, prefetchedEnd - nextKeyIndex);
                left.prefetchKeys(prefetchedKeyIds, prefetchedEnd - nextKeyIndex);
            }
            nextKeyNanos = joiner.joinKey(dueKeyIds.getInt(nextKeyIndex), nextKeyNanos, endNanos);
            if (nextKeyNanos != KeyRows.END) {
                return false;
            }
            nextKeyNanos = finishedNanos;
            nextKeyIndex++;
            mappedBytes += joiner.takeOldChunkCount() * MAX_PAGE_BYTES;
        }
        return true;
    }

    private long getMaxMappedBytes() {
        return getState().getStore().getPageShareBytes() / 4;
    }

    /** Returns the time before which the log of {@code input} needs no row, once the results before {@code endNanos} are emitted. */
    private long findFirstRetainedNanos(JoinInput input, long endNanos) {
        long firstLeftNanos = addSaturated(endNanos, -range.getDelayNanos());
        if (input == left) {
            return firstLeftNanos;
        }
        return range.asOf() ? addSaturated(firstLeftNanos, range.upperNanos() + 1) : findFirstRightNanos(endNanos);
    }

    /** Returns the time before which no right row can match, once the results before {@code endNanos} are emitted. */
    private long findFirstRightNanos(long endNanos) {
        long firstLeftNanos = plan.outer() ? addSaturated(endNanos, -range.getDelayNanos()) : endNanos;
        if (range.lowerNanos() == JoinRange.UNBOUNDED || firstLeftNanos == Long.MIN_VALUE) {
            return Long.MIN_VALUE;
        }
        return addSaturated(firstLeftNanos, range.lowerNanos());
    }

    private OperatorState getState() {
        return Objects.requireNonNull(state);
    }

    private record Header(long finishedNanos, JoinInput.Header left, JoinInput.Header right) {
        static Header decode(ByteSlice bytes) {
            ByteReader source = new ByteReader(bytes);
            return new Header(source.readLong(), JoinInput.Header.readFrom(source), JoinInput.Header.readFrom(source));
        }
    }
}
