package io.bullpen.runtime.join;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SaturatingMath;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.state.KeyMapping;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.tile.TileRuns;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One input of a join: what it stores of each row, and the structures that hold the rows. */
final class JoinInput {
    static final int COPY_BATCH_ROWS = 256;

    /** Rows that are needed sooner after their arrival have few newer chunks, which a search can pass. */
    private static final long MIN_TRAILING_NANOS = Duration.ofMillis(500).toNanos();

    /** Gathering more of a batch's rows takes longer than storing the others too. */
    private static final double MAX_GATHERED_FRACTION = 0.9;

    private final String name;
    private final List<Expression> keys;
    private final List<ColumnReference> columns;
    private final BoundColumns boundColumns;
    private final BufferPool pool;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> selectedRows;
    private final List<Supplier<Vector>> selectedColumns;
    private final RowSummaries summaries;
    private final RowFormat format;
    private final int summaryOffset;

    /** True if rows with a NULL key have results, as the left rows of an outer join do. */
    private final boolean keepsNullKeys;

    /** True if a row matters until the next one of its key, as a right row of an ASOF join does. */
    private final boolean keepsLastRows;

    /** How long after its event time a row first takes part in a result. */
    private final long trailingNanos;

    private TileRuns tileRuns;
    private @Nullable Structures structures;

    // These two are the batch that the summaries read.
    private Vector[] batchColumns = {};
    private Vector[] batchKeys = {};

    private record Structures(
            OperatorState state,
            RowLog log,
            KeyRuns runs,
            @Nullable LastRows lastRows,
            @Nullable RowReader expiredRows) {}

    /** What the header of a state says about one input. */
    record Header(RowFormat format, long reachedNanos) {
        static Header readFrom(ByteReader source) {
            return new Header(RowFormat.readFrom(source), source.readLong());
        }
    }

    JoinInput(Join plan, int index, PairDemands demands, BatchScope input) {
        JoinRange range = plan.range();
        name = Integer.toString(index);
        keys = plan.keys();
        keepsNullKeys = index == 0 && plan.outer();
        keepsLastRows = index == 1 && range.asOf();
        if (index == 1) {
            trailingNanos = Math.max(0, -range.upperNanos());
        } else {
            trailingNanos = plan.outer() ? range.getDelayNanos() : Math.max(0, range.lowerNanos());
        }
        Stream<ColumnReference> values = plan.inputColumns().get(index).stream()
                .map(NamedExpression::toReference)
                .filter(column -> !column.equals(Join.INPUT_INDEX) && !keys.contains(column));
        columns = Stream.concat(Stream.of(PhysicalOperator.TIME), values).toList();
        boundColumns = new BoundColumns(columns, input);
        pool = input.getPool();
        borrower = pool.createBorrower();
        tileRuns = TileRuns.shareIn(input, keys);
        selectedRows = borrower.bindIndexArray();
        selectedColumns = columns.stream()
                .map(column -> borrower.bindVector(column.type()))
                .toList();
        boolean searched = index == 1 || (!plan.outer() && range.upperNanos() > 0);
        summaries = new RowSummaries(demands, index, searched, this::bindBatchColumn, input.getPool());
        format = RowFormat.of(columns, summaries);
        summaryOffset = format.getSummaryOffset();
    }

    /** Returns the stored columns, of which the first is the event time. */
    List<ColumnReference> getColumns() {
        return columns;
    }

    RowFormat getFormat() {
        return format;
    }

    RowSummaries getSummaries() {
        return summaries;
    }

    /** Returns the address of the summary of the row at {@code rowAddress}. */
    long getSummary(long rowAddress) {
        return rowAddress + summaryOffset;
    }

    /** Returns false if the row at {@code rowAddress} is in no demanded pair. */
    boolean isDemanded(long rowAddress) {
        return summaries.getMask(getSummary(rowAddress)) != 0;
    }

    RowLog getLog() {
        return getStructures().log();
    }

    @Nullable
    LastRows getLastRows() {
        return getStructures().lastRows();
    }

    long getHeapBytes() {
        return structures == null ? 0 : structures.log().getHeapBytes();
    }

    /** {@code header} is null for a new state. */
    void openState(OperatorState state, @Nullable Header header) {
        LastRows lastRows = keepsLastRows ? openLastRows(state, format) : null;
        structures = new Structures(
                state,
                openLog(state, format),
                new KeyRuns(state.getKeys()),
                lastRows,
                lastRows == null ? null : new RowReader(format, columns, lastRows::putRows));
        getLog().getSegments().restoreReachedNanos(header == null ? Long.MIN_VALUE : header.reachedNanos());
    }

    void writeHeader(ByteWriter target) {
        getLog().getSegments().flushSegments();
        format.writeTo(target);
        target.writeLong(getLog().getSegments().getReachedNanos());
    }

    /** Makes this input use the runs of {@code scope}, which has the same batches and {@code scopeKeys}, and may have other joins. */
    void shareRuns(BatchScope scope, List<Expression> scopeKeys) {
        tileRuns = TileRuns.shareIn(scope, scopeKeys);
    }

    /** Stores the current batch of the operator's input, which has {@code keyValues}. */
    void appendBatch(Vector[] keyValues) {
        getLog().appendRows(evaluateBatch(keyValues), getStructures().runs(), summaries);
        summaries.finishBatch();
    }

    /** Is {@link #appendBatch} for the rows that {@code pruner} selects. */
    void appendPrunedBatch(Vector[] keyValues, RowPruner pruner) {
        Vector[] values = evaluateBatch(keyValues);
        KeyRuns runs = getStructures().runs();
        int rowCount = runs.getRowCount();
        int[] rows = selectedRows.get();
        int count = pruner.selectRows(runs, values[0].getWords(), rows);
        if (count > rowCount * MAX_GATHERED_FRACTION) {
            getLog().appendRows(values, runs, summaries);
        } else if (count > 0) {
            runs.retainRows(rows, count);
            summaries.retainRows(rows, count);
            Vector[] selected = new Vector[values.length];
            for (int index = 0; index < selected.length; index++) {
                selected[index] = selectedColumns.get(index).get();
                selected[index].gather(values[index], rows, count);
            }
            getLog().appendRows(selected, runs, summaries);
        }
        summaries.finishBatch();
        borrower.returnBuffers();
    }

    /** Ends the rows of a step, and makes those visible that its results before {@code endNanos} can need. */
    void finishRows(long endNanos) {
        getLog().closeSegment();
        getLog().reachTime(SaturatingMath.addSaturated(endNanos, -trailingNanos));
    }

    void prefetchKeys(int[] keyIds, int count) {
        getLog().prefetchKeys(keyIds, count);
        LastRows lastRows = getLastRows();
        if (lastRows != null) {
            lastRows.prefetchKeys(keyIds, count);
        }
    }

    /**
     * Frees the segments that end before {@code timeNanos}. If this input keeps last rows, it first saves those.
     *
     * @param trims true if a checkpoint may follow. If the interval is much shorter than a step, it then stores only the step's end
     */
    void expireRowsBefore(long timeNanos, boolean trims) {
        RowLog log = getLog();
        Segments.Segment oldest = log.getSegments().findOldest();
        for (;
                oldest != null && oldest.maxNanos() < timeNanos;
                oldest = log.getSegments().findOldest()) {
            RowReader expiredRows = getStructures().expiredRows();
            if (expiredRows != null) {
                log.visitChunks(
                        oldest,
                        (keyId, _, chunk) -> expiredRows.addLastRow(keyId, log.getLastRow(chunk)),
                        expiredRows::flushRows);
            }
            log.discardOldestSegment();
        }
        if (trims
                && oldest != null
                && oldest.end() == log.getSegments().getEndPosition()
                && timeNanos > oldest.minNanos() / 2 + oldest.maxNanos() / 2) {
            trimOnlySegment(oldest, timeNanos);
        }
    }

    /** Last rows before {@code firstNanos} can match no longer. */
    void markLiveKeys(BitSet keyIds, long firstNanos) {
        getLog().markLiveKeys(keyIds);
        LastRows lastRows = getLastRows();
        if (lastRows != null) {
            lastRows.markLiveKeys(keyIds, firstNanos, getStructures().state()::releaseAddresses);
        }
    }

    /** Adds the rows that {@code source} has for the keys of {@code mapping}. A column that it lacks is NULL. */
    void copyKeys(OperatorState source, Header header, KeyMapping mapping) {
        LastRows lastRows = getLastRows();
        if (lastRows != null) {
            copyLastRows(source, header.format(), mapping, lastRows);
        }
        RowLog sourceLog = openLog(source, header.format());
        RowReader reader = new RowReader(header.format(), columns, this::appendRows);
        sourceLog.getSegments().visitOverlapping(Long.MIN_VALUE, Long.MAX_VALUE, segment -> {
            sourceLog.visitChunks(
                    segment,
                    (keyId, _, chunk) -> {
                        int targetId = mapping.getTargetId(keyId);
                        for (long row = chunk + sourceLog.getHeaderBytes();
                                targetId >= 0 && row <= sourceLog.getLastRow(chunk);
                                row += sourceLog.getRowBytes()) {
                            reader.addRow(targetId, row);
                        }
                    },
                    () -> flushRows(reader));
            getLog().closeSegment();
        });
    }

    /**
     * Adds rows in event order, each of which is later than the stored rows of its key unless {@code areSuperseded}.
     *
     * @param areSuperseded true if only the last row of each key can still match
     */
    void importRows(Vector[] values, int[] keyIds, boolean areSuperseded) {
        for (int start = 0; start < keyIds.length; start += COPY_BATCH_ROWS) {
            int[] rows = IntStream.range(start, Math.min(start + COPY_BATCH_ROWS, keyIds.length))
                    .toArray();
            RowReader.RowConsumer target =
                    areSuperseded ? Objects.requireNonNull(getLastRows())::putRows : this::appendRows;
            target.acceptRows(
                    LastRows.gatherRows(values, rows),
                    Arrays.copyOfRange(keyIds, start, start + rows.length),
                    rows.length);
            getLog().closeSegment();
            getStructures().state().releaseAddresses();
        }
    }

    private void trimOnlySegment(Segments.Segment segment, long timeNanos) {
        RowLog log = getLog();
        RowReader expiredRows = getStructures().expiredRows();
        RowReader retainedRows = new RowReader(format, columns, this::appendRows);
        log.visitChunks(
                segment,
                (keyId, _, chunk) -> {
                    long lastRow = log.getLastRow(chunk);
                    long row = lastRow;
                    while (row >= chunk + log.getHeaderBytes() && RowFormat.getTime(row) >= timeNanos) {
                        row -= log.getRowBytes();
                    }
                    if (expiredRows != null && row >= chunk + log.getHeaderBytes()) {
                        expiredRows.addLastRow(keyId, row);
                    }
                    while (row < lastRow) {
                        row += log.getRowBytes();
                        retainedRows.addRow(keyId, row);
                    }
                },
                () -> Stream.of(expiredRows, retainedRows)
                        .filter(Objects::nonNull)
                        .forEach(RowReader::flushRows));
        log.closeSegment();
        log.discardOldestSegment();
    }

    private void copyLastRows(OperatorState source, RowFormat sourceFormat, KeyMapping mapping, LastRows target) {
        LastRows sourceRows = openLastRows(source, sourceFormat);
        RowReader reader = new RowReader(sourceFormat, columns, target::putRows);
        for (int start = 0; start < mapping.size(); start += COPY_BATCH_ROWS) {
            int[] sourceIds =
                    Arrays.copyOfRange(mapping.sourceIds(), start, Math.min(start + COPY_BATCH_ROWS, mapping.size()));
            sourceRows.prefetchKeys(sourceIds, sourceIds.length);
            for (int sourceId : sourceIds) {
                long row = sourceRows.findRow(sourceId);
                if (row != 0) {
                    reader.addRow(mapping.getTargetId(sourceId), row);
                }
            }
            flushRows(reader);
            source.releaseAddresses();
        }
    }

    private void flushRows(RowReader reader) {
        reader.flushRows();
        getStructures().state().releaseAddresses();
    }

    private void appendRows(Vector[] values, int[] keyIds, int count) {
        Structures open = getStructures();
        open.runs().groupKeyIds(keyIds, count);
        summarizeRows(
                values,
                format.summaryWords() == 0 ? batchKeys : open.state().getKeys().gatherKeys(keyIds, count));
        getLog().appendRows(values, open.runs(), summaries);
        summaries.finishBatch();
    }

    /** Finds the runs and the summaries of the current batch, and returns its stored columns. */
    private Vector[] evaluateBatch(Vector[] keyValues) {
        getStructures().runs().internKeys(tileRuns, keepsNullKeys);
        summarizeRows(boundColumns.readVectors(), keyValues);
        return batchColumns;
    }

    private void summarizeRows(Vector[] values, Vector[] keyValues) {
        batchColumns = values;
        batchKeys = keyValues;
        summaries.evaluateBatch(getStructures().runs().getRowCount());
    }

    private ColumnReader bindBatchColumn(Expression column) {
        int keyIndex = keys.indexOf(column);
        int index = columns.indexOf(column);
        return keyIndex >= 0 ? () -> batchKeys[keyIndex] : () -> batchColumns[index];
    }

    private RowLog openLog(OperatorState state, RowFormat rowFormat) {
        return new RowLog(name, rowFormat, trailingNanos >= MIN_TRAILING_NANOS, state, pool);
    }

    private LastRows openLastRows(OperatorState state, RowFormat rowFormat) {
        return new LastRows(state.openTable(name + ".last"), rowFormat);
    }

    private Structures getStructures() {
        return Objects.requireNonNull(structures);
    }
}
