package io.bullpen.catalog;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the offsets of stream {@code table} among its dataflows, so that one of them commits the late or rejected record
 * of each offset that any of them reads.
 *
 * <ol>
 *   <li>A new dataflow owns the offsets from its start that no other one owns.
 *   <li>An owner on which another dataflow relies, or has relied, can stall, fail or be removed independently of it. It
 *       then <em>releases</em> its unread offsets to a new {@linkplain DataflowEntry#isSideOutputPass side-output pass}.
 *       So does one that leaves a backlog in the log while it waits for a silent input.
 *   <li>That pass <em>hands over</em> all future offsets to a dataflow with queries, and ends when it has read the others.
 *       A catch-up dataflow hands them on to a primary one before it merges.
 * </ol>
 */
public record SideOutputOwnership(Catalog catalog, String table) {
    private static final Comparator<SourcePoint> OFFSET_ORDER = Comparator.comparingLong(SourcePoint::offset);

    /** Returns the changes that remove {@code stopped}, whose writers are fenced. Passes get IDs from {@code minId}. */
    public static List<CatalogChange> listRemoval(Catalog catalog, DataflowEntry stopped, int minId) {
        Generation.Recovery recovery = stopped.proposeGeneration().recovery();
        List<CatalogChange> changes = new ArrayList<>();
        for (DataflowInput input : stopped.listInputs()) {
            Map<Integer, List<OffsetRange>> committed = new TreeMap<>();
            input.selectValues(recovery.sideOutputOffsets())
                    .forEach((partition, offset) -> committed.put(
                            partition,
                            stopped.getOwnedOffsets(input.table(), partition)
                                    .retainBelow(offset)
                                    .ranges()));
            StreamEntry stream = catalog.getStream(input.table());
            changes.add(stream.withSideOutputs(committed)
                    .withFinalMarks(listFinalMarks(stopped, input, stream))
                    .withReadPositions(input.selectValues(recovery.readPositions())));
            new SideOutputOwnership(catalog, input.table())
                    .planPass(stopped, List.of(), Math.max(minId, catalog.nextId()) + input.index())
                    .ifPresent(changes::add);
        }
        if (!recovery.readPositions().isEmpty()) {
            changes.addAll(listDeparture(catalog, stopped, _ -> true));
        }
        changes.add(new CatalogChange.RemoveDataflow(stopped.id()));
        return changes;
    }

    /**
     * Returns the start, the last checkpoint and the read positions of {@code stopped}, between which a later query must not begin
     * with an unknown watermark. The offsets of a failed dataflow may name other records.
     */
    private static List<ReplayMark> listFinalMarks(DataflowEntry stopped, DataflowInput input, StreamEntry stream) {
        if (stopped.error() != null) {
            return List.of();
        }
        Generation.Recovery recovery = stopped.proposeGeneration().recovery();
        List<SourcePoint> starts = input.selectPoints(stopped.startPoints());
        List<SourcePoint> replayed = input.selectPoints(recovery.checkpoint().replayPoints());
        List<SourcePoint> read = input.selectValues(recovery.readPositions()).entrySet().stream()
                .filter(entry -> entry.getValue().watermarkNanos() != Long.MIN_VALUE)
                .map(entry -> new SourcePoint(
                        entry.getKey(),
                        entry.getValue().offset(),
                        entry.getValue().watermarkNanos()))
                .toList();
        List<SourcePoint> last = mergePoints(List.of(replayed, read), BinaryOperator.maxBy(OFFSET_ORDER));
        List<ReplayMark> marks = new ArrayList<>();
        if (stopped.isSideOutputPass()) {
            ReplayMark.ofWatermarks(stopped.id(), stream, starts).ifPresent(marks::add);
        } else {
            marks.add(new ReplayMark(stopped.id(), stopped.startNanos(), starts));
        }
        if (!replayed.equals(starts) && !stopped.isSideOutputPass()) {
            marks.add(new ReplayMark(
                    stopped.id(), recovery.checkpoint().position().timeNanos(), replayed));
        }
        if (!replayed.containsAll(last)) {
            ReplayMark.ofWatermarks(stopped.id(), stream, last).ifPresent(marks::add);
        }
        return marks.size() > 1 ? marks : List.of();
    }

    /** Returns the changes after which the selected owners in the group of {@code reader} share its offsets without it. */
    public static List<CatalogChange> listDeparture(
            Catalog catalog, DataflowEntry reader, Predicate<DataflowEntry> selector) {
        List<CatalogChange> changes = new ArrayList<>();
        for (DataflowEntry owner : catalog.dataflows().values()) {
            if (isInSameGroup(reader, owner) && selector.test(owner)) {
                DataflowEntry shared = shareOffsets(owner, reader);
                owner.listTables().stream()
                        .filter(table -> !shared.listSharedPoints(table).equals(owner.listSharedPoints(table)))
                        .map(table ->
                                new DataflowChange.SetSideOutputs(table, Map.of(), shared.listSharedPoints(table)))
                        .forEach(change -> changes.add(change.forDataflow(owner.id())));
            }
        }
        return changes;
    }

    /** Returns {@code owner} with the points from which the new dataflow {@code reader} relies on it. */
    static DataflowEntry addReader(DataflowEntry owner, DataflowEntry reader) {
        return owner.isSideOutputPass() || !isInOtherGroup(reader, owner) ? owner : shareOffsets(owner, reader);
    }

    private static DataflowEntry shareOffsets(DataflowEntry owner, DataflowEntry reader) {
        DataflowEntry result = owner;
        for (DataflowInput input : owner.listInputs()) {
            String table = input.table();
            List<SourcePoint> starts =
                    reader.readsStream(table) ? reader.getInput(table).selectPoints(reader.startPoints()) : List.of();
            if (starts.stream()
                    .anyMatch(start -> start.offset()
                            < owner.getOwnedOffsets(table, start.partition()).getEnd())) {
                List<SourcePoint> shared = owner.listSharedPoints(table);
                // A reader without a point in an added partition reads that from offset 0.
                int partitionCount = shared.isEmpty() ? starts.size() : Math.min(shared.size(), starts.size());
                result = result.withSideOutputs(
                        table,
                        Map.of(),
                        mergePoints(List.of(shared, starts), BinaryOperator.minBy(OFFSET_ORDER))
                                .subList(0, partitionCount));
            }
        }
        return result;
    }

    /** Returns true if a dataflow has relied on {@code owner} that is in another group, or no longer exists. */
    public boolean hasSharedPoints(DataflowEntry owner) {
        return !owner.listSharedPoints(table).isEmpty();
    }

    /** Returns {@code created}, which is not in the catalog yet, with the offsets that it owns. */
    public DataflowEntry assignOffsets(DataflowEntry created) {
        List<SourcePoint> starts = created.getInput(table).selectPoints(created.startPoints());
        Map<Integer, List<OffsetRange>> ranges = mapPartitions(partition -> {
            OffsetSet owned = OffsetSet.startingAt(
                    SourcePoint.selectPoint(starts, partition).offset());
            for (DataflowEntry other : catalog.listDataflows(table)) {
                owned = owned.subtract(other.getOwnedOffsets(table, partition));
            }
            return owned;
        });
        return created.withSideOutputs(table, ranges, List.of());
    }

    /**
     * Returns the pass for the shared offsets that {@code owner} has not read, unless there are none.
     *
     * @param readPoints where its readers are, as far as they run
     */
    public Optional<DataflowEntry> planPass(DataflowEntry owner, List<SourcePoint> readPoints, int passId) {
        return planPass(owner, owner, readPoints, passId);
    }

    /** Is {@link #planPass} for all offsets that {@code owner} has not read, because it leaves them in the log until its watermark rises. */
    public Optional<DataflowEntry> planPassAhead(DataflowEntry owner, List<SourcePoint> readPoints, int passId) {
        return planPass(owner, shareOffsets(owner, owner), readPoints, passId);
    }

    private Optional<DataflowEntry> planPass(
            DataflowEntry owner, DataflowEntry sharingOwner, List<SourcePoint> readPoints, int passId) {
        DataflowEntry shared = sharingOwner;
        for (DataflowEntry reader : catalog.listDataflows(table)) {
            if (isInSameGroup(reader, owner)) {
                shared = shareOffsets(shared, reader);
            }
        }
        List<SourcePoint> sharedPoints = shared.listSharedPoints(table);
        if (sharedPoints.isEmpty()) {
            return Optional.empty();
        }
        DataflowInput input = owner.getInput(table);
        Generation.Recovery recovery = owner.proposeGeneration().recovery();
        List<SourcePoint> beginnings = streamPartitions()
                .map(partition -> new SourcePoint(partition, 0, Long.MIN_VALUE))
                .toList();
        List<SourcePoint> starts = mergePoints(
                List.of(
                        beginnings,
                        sharedPoints,
                        input.selectPoints(recovery.checkpoint().replayPoints()),
                        readPoints),
                BinaryOperator.maxBy(OFFSET_ORDER));
        // During a replay, the readers are behind side outputs that are already committed.
        Map<Integer, Long> committed = input.selectValues(recovery.sideOutputOffsets());
        Map<Integer, List<OffsetRange>> released = mapPartitions(partition -> owner.getOwnedOffsets(table, partition)
                .retainFrom(Math.max(starts.get(partition).offset(), committed.getOrDefault(partition, 0L))));
        return released.values().stream().allMatch(List::isEmpty)
                ? Optional.empty()
                : Optional.of(owner.createPass(passId, table, starts, released));
    }

    /** Returns the changes that start {@code pass}. The readers of {@code owner} must be held where that was planned. */
    public List<CatalogChange> listRelease(DataflowEntry owner, DataflowEntry pass) {
        return List.of(removeOffsets(owner, partition -> pass.getOwnedOffsets(table, partition)), pass);
    }

    /**
     * Returns the changes that give a new pass the {@code retained} offsets of the stopped pass {@code failed}, if that has
     * lost its first ones. The watermarks at its start remain lower bounds, so the new pass calls no accepted record late.
     */
    public List<CatalogChange> listSuccession(DataflowEntry failed, List<OffsetRange> retained) {
        List<SourcePoint> starts = failed.startPoints().stream()
                .filter(start -> start.partition() < retained.size())
                .map(start -> new SourcePoint(
                        start.partition(),
                        Math.max(start.offset(), retained.get(start.partition()).start()),
                        start.watermarkNanos()))
                .toList();
        Map<Integer, Long> committed = failed.proposeGeneration().recovery().sideOutputOffsets();
        var released = mapPartitions(partition -> failed.getOwnedOffsets(table, partition)
                .retainFrom(Math.max(
                        SourcePoint.selectPoint(starts, partition).offset(), committed.getOrDefault(partition, 0L))));
        if (failed.startPoints().containsAll(starts)
                || released.values().stream().allMatch(List::isEmpty)) {
            return List.of();
        }
        DataflowEntry pass = failed.createPass(catalog.nextId(), table, starts, released);
        return listRelease(failed, pass);
    }

    /**
     * Returns the changes that move the offsets after {@code stored} from their owner to {@code successor}, or to no
     * dataflow if that is null. {@code stored} must have been listed while all readers of the stream are held.
     */
    public List<CatalogChange> listHandover(@Nullable DataflowEntry successor, List<OffsetRange> stored) {
        IntFunction<OffsetSet> future =
                partition -> OffsetSet.startingAt(stored.get(partition).end());
        List<DataflowEntry> dataflows = catalog.listDataflows(table);
        List<CatalogChange> changes = new ArrayList<>();
        for (DataflowEntry owner : dataflows) {
            if (owner.ownsFutureOffsets(table)) {
                changes.add(removeOffsets(owner, future));
            }
        }
        if (successor != null) {
            var ranges = mapPartitions(
                    partition -> successor.getOwnedOffsets(table, partition).add(future.apply(partition)));
            DataflowEntry shared = successor.withSideOutputs(table, ranges, successor.listSharedPoints(table));
            for (DataflowEntry reader : dataflows) {
                shared = addReader(shared, reader);
            }
            changes.add(new DataflowChange.SetSideOutputs(table, ranges, shared.listSharedPoints(table))
                    .forDataflow(successor.id()));
        }
        return changes;
    }

    /** Such a reader needs no shared points while it exists, and none at all if it merges into {@code owner}. */
    private static boolean isInSameGroup(DataflowEntry reader, DataflowEntry owner) {
        return reader.id() != owner.id()
                && !reader.isSideOutputPass()
                && !owner.isSideOutputPass()
                && reader.getGroup().equals(owner.getGroup());
    }

    private static boolean isInOtherGroup(DataflowEntry reader, DataflowEntry owner) {
        return !reader.isSideOutputPass() && !reader.getGroup().equals(owner.getGroup());
    }

    private CatalogChange removeOffsets(DataflowEntry owner, IntFunction<OffsetSet> removed) {
        var ranges = mapPartitions(
                partition -> owner.getOwnedOffsets(table, partition).subtract(removed.apply(partition)));
        return new DataflowChange.SetSideOutputs(table, ranges, owner.listSharedPoints(table)).forDataflow(owner.id());
    }

    /** Returns the point that {@code selector} chooses for each partition, in the order of the partitions. */
    private static List<SourcePoint> mergePoints(
            List<List<SourcePoint>> candidates, BinaryOperator<SourcePoint> selector) {
        Map<Integer, SourcePoint> points = new TreeMap<>();
        candidates.stream().flatMap(List::stream).forEach(point -> points.merge(point.partition(), point, selector));
        return List.copyOf(points.values());
    }

    private Map<Integer, List<OffsetRange>> mapPartitions(IntFunction<OffsetSet> function) {
        Map<Integer, List<OffsetRange>> ranges = new TreeMap<>();
        streamPartitions()
                .forEach(partition ->
                        ranges.put(partition, function.apply(partition).ranges()));
        return ranges;
    }

    private Stream<Integer> streamPartitions() {
        return IntStream.range(0, catalog.getStream(table).partitionCount()).boxed();
    }
}
