package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.bullpen.data.Position;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a set of streams, shared by queries that each read all of them. Its points and ranges have the partition
 * IDs of {@link DataflowInput}.
 *
 * @param table the first of {@link #listTables}
 * @param startNanos the time below which accepted rows are dropped
 * @param startPoints where reading begins; a partition without a point begins at offset 0
 * @param sideOutputRanges see {@link #getOwnedOffsets}
 * @param sharedPoints from where dataflows of other groups, and former ones of its own, rely on its side outputs
 * @param primary true for the dataflow that new queries of its group join, and false for a catch-up dataflow
 * @param archiveId for a side-output pass, the dataflow whose archive it reads; otherwise null
 * @param archiveInputIndex for a side-output pass, the index of its stream in that dataflow
 * @param merges the catch-up dataflows whose queries this dataflow is taking over
 * @param generation null until the coordinator first assigns the dataflow to workers
 * @param error why the dataflow has stopped permanently, or null
 */
@Stored("DataflowEntry")
public record DataflowEntry(
        @Stored("id") int id,
        @Stored("table") String table,
        @Stored(value = "otherTables", defaultJson = "[]") List<String> otherTables,
        @Stored(value = "groupNumber", defaultJson = "0") int groupNumber,
        @Stored("startNanos") long startNanos,
        @Stored("startPoints") List<SourcePoint> startPoints,

        @Stored("sideOutputRanges")
        @JsonFormat(
                with = {
                    JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
                    JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED
                })
        Map<Integer, List<OffsetRange>> sideOutputRanges,

        @Stored(value = "sharedPoints", defaultJson = "[]") List<SourcePoint> sharedPoints,
        @Stored("primary") boolean primary,

        @Stored(value = "archiveId", defaultJson = "null") @Nullable
        Integer archiveId,

        @Stored(value = "archiveInputIndex", defaultJson = "0")
        int archiveInputIndex,

        @Stored("merges") List<Merge> merges,
        @Stored("generation") @Nullable Generation generation,
        @Stored("error") @Nullable String error)
        implements CatalogChange {
    /** Creates a dataflow that has not started. {@link SideOutputOwnership} assigns its side outputs. */
    public DataflowEntry(int id, QueryGroup group, long startNanos, List<SourcePoint> startPoints, boolean primary) {
        this(
                id,
                group.tables().getFirst(),
                group.tables().stream().skip(1).toList(),
                group.number(),
                startNanos,
                startPoints,
                Map.of(),
                List.of(),
                primary,
                null,
                0,
                List.of(),
                null,
                null);
    }

    /** Returns the side-output pass that reads {@code stream} from {@code points} instead of this dataflow. */
    DataflowEntry createPass(
            int passId, String stream, List<SourcePoint> points, Map<Integer, List<OffsetRange>> ranges) {
        return new DataflowEntry(
                passId,
                stream,
                List.of(),
                /* groupNumber= */ 0,
                Long.MAX_VALUE,
                points,
                ranges,
                List.of(),
                false,
                getArchiveId(),
                getArchiveInput(stream).index(),
                List.of(),
                null,
                null);
    }

    /** Returns the names of its streams, sorted. */
    public List<String> listTables() {
        return Stream.concat(Stream.of(table), otherTables.stream()).toList();
    }

    public QueryGroup getGroup() {
        return new QueryGroup(listTables(), groupNumber);
    }

    public List<DataflowInput> listInputs() {
        return DataflowInput.listInputs(listTables());
    }

    public boolean readsStream(String name) {
        return table.equals(name) || otherTables.contains(name);
    }

    /** Returns the input of the stream {@code name}, which it must read. */
    public DataflowInput getInput(String name) {
        return listInputs().get(listTables().indexOf(name));
    }

    public int getArchiveId() {
        return Objects.requireNonNullElse(archiveId, id);
    }

    /** Returns the input whose partition IDs identify the records of {@code stream} in the archive that it reads. */
    public DataflowInput getArchiveInput(String stream) {
        return isSideOutputPass() ? new DataflowInput(archiveInputIndex, stream) : getInput(stream);
    }

    /** Returns true if it drops all rows, and reads only to commit the side outputs that another dataflow has released. */
    public boolean isSideOutputPass() {
        return archiveId != null;
    }

    /** Returns the {@link StandingQuery#cohort} of the queries that start in this dataflow. */
    public int getCohort() {
        return primary ? StandingQuery.PRIMARY_COHORT : id;
    }

    public DataflowEntry withGeneration(Generation newGeneration) {
        return copyWith(copy -> copy.generation = newGeneration);
    }

    /** Returns true if its writers are fenced, and it has no tasks for now or for good. */
    public boolean isStopped() {
        return generation != null && generation.getState() instanceof GenerationState.Stopped;
    }

    /** Returns {@link Generation#listCopies}. */
    public List<Generation> listCopies() {
        return generation == null ? List.of() : generation.listCopies();
    }

    /** Returns {@link Generation#listRunningGenerations}. */
    public List<Generation> listRunningGenerations() {
        return generation == null ? List.of() : generation.listRunningGenerations();
    }

    /** Returns the successor of the current generation, not yet active. */
    public Generation proposeGeneration() {
        if (generation != null) {
            return generation.proposeSuccessor();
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

    /**
     * Returns the offsets whose late and rejected records this dataflow commits. A partition that was added later belongs
     * to the dataflow that has all future offsets of partition 0.
     */
    public OffsetSet getOwnedOffsets(String stream, int partition) {
        DataflowInput input = getInput(stream);
        List<OffsetRange> ranges = sideOutputRanges.get(input.toPartitionId(partition));
        if (ranges != null) {
            return new OffsetSet(ranges);
        }
        boolean ownsAll = partition == 0 ? primary : ownsFutureOffsets(stream);
        return ownsAll ? OffsetSet.startingAt(0) : OffsetSet.EMPTY;
    }

    /** Returns true if the record at {@code source}, which has a partition ID, is among its {@link #getOwnedOffsets}. */
    public boolean ownsRecord(SourcePoint source) {
        return listInputs().stream()
                .anyMatch(input -> input.selectPoints(List.of(source)).stream()
                        .anyMatch(point -> getOwnedOffsets(input.table(), point.partition())
                                .contains(point.offset())));
    }

    public boolean ownsFutureOffsets(String stream) {
        return getOwnedOffsets(stream, 0).isUnbounded();
    }

    List<SourcePoint> listSharedPoints(String stream) {
        return getInput(stream).selectPoints(sharedPoints);
    }

    /** Replaces the ranges and the shared points of one stream, both of which are given by partition. */
    DataflowEntry withSideOutputs(String stream, Map<Integer, List<OffsetRange>> ranges, List<SourcePoint> points) {
        DataflowInput changed = getInput(stream);
        Map<Integer, List<OffsetRange>> newRanges = new TreeMap<>(sideOutputRanges);
        ranges.forEach((partition, owned) -> newRanges.put(changed.toPartitionId(partition), owned));
        List<SourcePoint> newPoints = listInputs().stream()
                .flatMap(input ->
                        input.qualifyPoints(input.equals(changed) ? points : input.selectPoints(sharedPoints)).stream())
                .toList();
        return copyWith(copy -> {
            copy.sideOutputRanges = newRanges;
            copy.sharedPoints = newPoints;
        });
    }

    DataflowEntry withError(String newError) {
        return copyWith(copy -> copy.error = newError);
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
        return copyWith(copy -> copy.merges = newMerges);
    }

    private DataflowEntry copyWith(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new DataflowEntry(
                id,
                table,
                otherTables,
                groupNumber,
                startNanos,
                startPoints,
                copy.sideOutputRanges,
                copy.sharedPoints,
                primary,
                archiveId,
                archiveInputIndex,
                copy.merges,
                copy.generation,
                copy.error);
    }

    /** The components that can change. */
    private final class Copy {
        Map<Integer, List<OffsetRange>> sideOutputRanges = sideOutputRanges();
        List<SourcePoint> sharedPoints = sharedPoints();
        List<Merge> merges = merges();

        @Nullable
        Generation generation = generation();

        @Nullable
        String error = error();
    }
}
