package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a stream, shared by a set of queries.
 *
 * @param startNanos the time below which accepted rows are dropped
 * @param startPoints where reading begins; a partition without a point begins at offset 0
 * @param sideOutputRanges by partition, the offsets whose late and rejected records this dataflow commits; a
 *     partition without a range is covered whole if {@code primary}, and otherwise not at all
 * @param primary true for the dataflow that new queries on the table join, and false for a catch-up dataflow
 * @param merges the catch-up dataflows whose queries this dataflow is taking over
 * @param generation null until the coordinator first assigns the dataflow to workers
 * @param error why the dataflow has stopped permanently, or null
 */
@Stored("DataflowEntry")
public record DataflowEntry(
        @Stored("id") int id,
        @Stored("table") String table,
        @Stored("startNanos") long startNanos,
        @Stored("startPoints") List<SourcePoint> startPoints,
        @Stored("sideOutputRanges") Map<Integer, OffsetRange> sideOutputRanges,
        @Stored("primary") boolean primary,
        @Stored("merges") List<Merge> merges,
        @Stored("generation") @Nullable Generation generation,
        @Stored("error") @Nullable String error)
        implements CatalogChange {

    /** Returns the {@link StandingQuery#cohort} of the queries that start in this dataflow. */
    public int getCohort() {
        return primary ? StandingQuery.PRIMARY_COHORT : id;
    }

    public DataflowEntry withGeneration(Generation newGeneration) {
        return new DataflowEntry(
                id, table, startNanos, startPoints, sideOutputRanges, primary, merges, newGeneration, error);
    }

    /** Returns the successor of the current generation, not yet active. */
    public Generation proposeGeneration() {
        if (generation != null) {
            return new Generation(generation.number() + 1, false, generation.tasks(), generation.recovery());
        }
        Checkpoint start = Checkpoint.createInitial(Position.atTime(startNanos), startPoints);
        return new Generation(
                1,
                false,
                List.of(),
                new Generation.Recovery(0, start, OutputPositions.NONE, Map.of(), Map.of(), RowCounts.ZERO));
    }

    /** Returns a time above what earlier generations and merged dataflows have committed, or {@code Long.MIN_VALUE}. */
    public long computeEarliestCutNanos() {
        // The source of a merge may have committed its output up to the merge before this dataflow arrives there.
        return merges.stream()
                .mapToLong(Merge::timeNanos)
                .reduce(proposeGeneration().recovery().computeEarliestCutNanos(), Math::max);
    }

    /** Returns the offsets of {@code partition} whose late and rejected records this dataflow commits. */
    public Optional<OffsetRange> findSideOutputRange(int partition) {
        OffsetRange range = sideOutputRanges.get(partition);
        return range == null && primary ? Optional.of(new OffsetRange(0, Long.MAX_VALUE)) : Optional.ofNullable(range);
    }

    DataflowEntry withError(String newError) {
        return new DataflowEntry(
                id, table, startNanos, startPoints, sideOutputRanges, primary, merges, generation, newError);
    }

    /** Returns this entry with {@code merge} instead of any other merge of the same source. */
    DataflowEntry withMerge(Merge merge) {
        return withMerges(Stream.concat(withoutMerge(merge.sourceId()).merges.stream(), Stream.of(merge))
                .toList());
    }

    DataflowEntry withAddedRows(RowCounts added) {
        return withGeneration(Objects.requireNonNull(generation).withAddedRows(added));
    }

    DataflowEntry withoutMerge(int sourceId) {
        return withMerges(
                merges.stream().filter(merge -> merge.sourceId() != sourceId).toList());
    }

    private DataflowEntry withMerges(List<Merge> newMerges) {
        return new DataflowEntry(
                id, table, startNanos, startPoints, sideOutputRanges, primary, newMerges, generation, error);
    }
}
