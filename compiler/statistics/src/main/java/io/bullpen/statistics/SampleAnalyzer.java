package io.bullpen.statistics;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Position;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.planner.cost.KeyDistribution;
import io.bullpen.planner.cost.RowSample;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers the planner's questions from one sample. Queries repeat each other's filters and keys, so it caches answers. */
public final class SampleAnalyzer {
    /** The planner's assumptions are safer than a smaller sample. */
    public static final int MIN_ROW_COUNT = 500;

    private static final int MIN_ROWS_FOR_DISTRIBUTION = 20;

    private final SampleColumns columns;
    private final int taskCount;
    private final int[] readerTasks;
    private final Function<ReferenceTable, ReferenceVersion> referenceRows;
    private final Map<PhysicalOperator, BitSet> selections = new HashMap<>();
    private final Map<List<Expression>, long[]> hashesByKeys = new HashMap<>();
    private final Map<BitSet, Subset> subsets = new HashMap<>();

    private SampleAnalyzer(
            StreamSample sample,
            int taskCount,
            IntUnaryOperator readerOfPartition,
            Function<ReferenceTable, ReferenceVersion> referenceRows) {
        this.taskCount = taskCount;
        this.referenceRows = referenceRows;
        columns = new SampleColumns(sample);
        readerTasks = sample.rows().stream()
                .mapToInt(row -> Position.getPartition(row.sequence()))
                .map(readerOfPartition)
                .toArray();
    }

    /** Returns statistics for {@code taskCount} tasks, of which {@code readerOfPartition} gives the one that reads a source partition. */
    public static StreamStatistics analyzeSample(
            StreamSample sample,
            int taskCount,
            IntUnaryOperator readerOfPartition,
            Function<ReferenceTable, ReferenceVersion> referenceRows) {
        int rowCount = sample.rows().size();
        if (rowCount < MIN_ROW_COUNT) {
            return StreamStatistics.createAssumed(taskCount);
        }
        BitSet allRows = new BitSet();
        allRows.set(0, rowCount);
        double rowsPerSecond = sample.estimateRowsPerSecond();
        return new StreamStatistics(
                taskCount,
                rowsPerSecond > 0 ? rowsPerSecond : StreamStatistics.ASSUMED_EVENTS_PER_SECOND,
                rowCount,
                new SampleAnalyzer(sample, taskCount, readerOfPartition, referenceRows).getSubset(allRows));
    }

    private Subset getSubset(BitSet rows) {
        return subsets.computeIfAbsent(rows, Subset::new);
    }

    private @Nullable BitSet selectRows(PhysicalOperator operator) {
        return switch (operator) {
            case PhysicalOperator.Filter(Expression predicate)
            when columns.canEvaluate(List.of(predicate)) -> columns.selectRows(predicate);
            case PhysicalOperator.LookupJoin join
            when columns.canEvaluate(join.keys()) -> columns.joinRows(join, referenceRows.apply(join.table()));
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.Stateful _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> null;
        };
    }

    private KeyDistribution computeDistribution(BitSet rows, List<Expression> keys) {
        long[] hashes = hashesByKeys.computeIfAbsent(keys, columns::hashRows);
        FrequencyProfile values =
                new FrequencyProfile(rows.stream().mapToLong(row -> hashes[row]).toArray());
        FrequencyProfile readerValues = new FrequencyProfile(
                rows.stream().mapToLong(row -> hashes[row] + readerTasks[row]).toArray());
        return new KeyDistribution(
                values::estimateDistinctCount,
                rowCount ->
                        Math.max(values.estimateDistinctCount(rowCount), readerValues.estimateDistinctCount(rowCount)),
                findBusiestShare(rows, row -> KeyGroups.getOwner(KeyGroups.fromHash(hashes[row]), taskCount)),
                findBusiestShare(rows, row -> readerTasks[row]),
                values.estimateMatchProbability());
    }

    private double findBusiestShare(BitSet rows, IntUnaryOperator taskOfRow) {
        int[] rowCounts = new int[taskCount];
        rows.stream().map(taskOfRow).forEach(task -> rowCounts[task]++);
        return (double) Arrays.stream(rowCounts).max().orElseThrow() / rows.cardinality();
    }

    private final class Subset implements RowSample {
        private final BitSet rows;
        private final Map<List<Expression>, KeyDistribution> distributions = new HashMap<>();

        Subset(BitSet rows) {
            this.rows = rows;
        }

        /** Rows that the sample lacks may still be in the stream, so an empty subset counts as half a row. */
        @Override
        public double getSourceShare() {
            return Math.max(0.5, rows.cardinality()) / readerTasks.length;
        }

        @Override
        public Optional<RowSample> applyOperator(PhysicalOperator operator) {
            synchronized (SampleAnalyzer.this) {
                return Optional.ofNullable(selections.computeIfAbsent(operator, SampleAnalyzer.this::selectRows))
                        .map(selected -> {
                            BitSet intersection = (BitSet) selected.clone();
                            intersection.and(rows);
                            return getSubset(intersection);
                        });
            }
        }

        @Override
        public Optional<KeyDistribution> describeKeys(List<Expression> keys) {
            synchronized (SampleAnalyzer.this) {
                return rows.cardinality() >= MIN_ROWS_FOR_DISTRIBUTION && columns.canEvaluate(keys)
                        ? Optional.of(distributions.computeIfAbsent(keys, _ -> computeDistribution(rows, keys)))
                        : Optional.empty();
            }
        }
    }
}
