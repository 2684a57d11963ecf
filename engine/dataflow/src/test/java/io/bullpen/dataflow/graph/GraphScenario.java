package io.bullpen.dataflow.graph;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Column;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.QueryException;
import io.bullpen.data.Vector;
import io.bullpen.fixtures.SampleJar;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Random stored input for a workload: source positions, reference table versions, and the lifetimes of queries. */
final class GraphScenario {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final GraphWorkload workload;
    private final Random random;
    private final List<EventRow> rows;
    private final List<Lifetime> lifetimes = new ArrayList<>();
    private final NavigableSet<Long> changeTimes = new TreeSet<>();
    private final NavigableMap<Long, List<List<Object>>> referenceVersions = new TreeMap<>();
    private final ReferenceEntry reference;

    /** A query that runs from its start until {@code endNanos}. */
    record Lifetime(StandingQuery query, long endNanos) {}

    GraphScenario(GraphWorkload workload, Random random) {
        this.workload = workload;
        this.random = random;
        rows = IntStream.range(0, workload.rows().size())
                .mapToObj(this::assignPartition)
                .sorted(EventRow.EVENT_ORDER)
                .toList();
        LongStream.generate(this::drawTime).limit(random.nextInt(6)).forEach(changeTimes::add);
        Stream.concat(Stream.of(Long.MIN_VALUE), changeTimes.stream().filter(_ -> random.nextBoolean()))
                .forEach(timeNanos -> referenceVersions.put(
                        timeNanos, workload.referenceVersions().get()));
        reference = new ReferenceEntry(
                workload.reference(),
                referenceVersions.keySet().stream().map(this::createReload).toList());
        workload.queriesByName().forEach(this::drawLifetimes);
    }

    /** Returns the source rows in event order. */
    List<EventRow> getRows() {
        return rows;
    }

    List<Lifetime> getLifetimes() {
        return lifetimes;
    }

    /** Returns the times at which the queries or the reference table change. */
    NavigableSet<Long> getChangeTimes() {
        return changeTimes;
    }

    /** Returns the boxed rows of the reference table, by the time from which they are valid. */
    NavigableMap<Long, List<List<Object>>> getReferenceVersions() {
        return referenceVersions;
    }

    long getEndNanos() {
        return rows.getLast().timeNanos() + 20 * SECOND_NANOS;
    }

    /** Returns the time of a row, a whole second, or any time. */
    long drawTime() {
        long rowNanos = rows.get(random.nextInt(rows.size())).timeNanos();
        return switch (random.nextInt(3)) {
            case 0 -> rowNanos;
            case 1 -> rowNanos - Math.floorMod(rowNanos, SECOND_NANOS);
            default -> rowNanos + random.nextLong(SECOND_NANOS);
        };
    }

    /** Returns a plan with new random key splits. */
    PhysicalPlan buildPlan(long timeNanos, int taskCount) {
        return Planner.buildPlan(
                workload.streams(),
                lifetimes.stream()
                        .filter(lifetime ->
                                lifetime.query().startNanos() <= timeNanos && timeNanos < lifetime.endNanos())
                        .map(Lifetime::query)
                        .toList(),
                PlanChoices.NONE.withKeySplits(random.nextInt(4) == 0 ? List.of() : drawKeySplits(taskCount)));
    }

    private List<KeySplit> drawKeySplits(int taskCount) {
        List<KeySplit> splits = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < workload.stream().columns().size(); columnIndex++) {
            List<KeySplit.SplitKey> keys = new ArrayList<>();
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                Object value = workload.rows().get(random.nextInt(rows.size())).get(columnIndex);
                keys.add(new KeySplit.SplitKey(Objects.toString(value, null), random.nextDouble(0.001, 0.2)));
            }
            String name = workload.stream().columns().get(columnIndex).name();
            splits.add(new KeySplit(name, keys, List.of(), drawTaskWeights(taskCount)));
            for (Column other : workload.stream().columns()) {
                splits.add(new KeySplit(name, keys, List.of(other.name()), List.of()));
            }
        }
        if (random.nextInt(4) == 0) {
            splits.add(KeySplit.SOURCE.withTaskWeights(drawTaskWeights(taskCount)));
        }
        Collections.shuffle(splits, random);
        return splits;
    }

    private List<Double> drawTaskWeights(int taskCount) {
        List<Double> weights = new ArrayList<>(
                random.ints(taskCount, 0, 3).asDoubleStream().boxed().toList());
        weights.set(random.nextInt(taskCount), 1.33);
        return weights;
    }

    /** Returns true if no step may end among rows with equal times. */
    boolean requiresWholeTimestamps() {
        return lifetimes.stream()
                .anyMatch(lifetime ->
                        lifetime.query().plan().getTimeRequirements().requiresWholeTimestamps());
    }

    /** Returns true if only the reference table changes at {@code timeNanos}, so that the graphs can stay. */
    boolean keepsPlanAt(long timeNanos) {
        return lifetimes.stream()
                .noneMatch(lifetime -> lifetime.query().startNanos() == timeNanos || lifetime.endNanos() == timeNanos);
    }

    Map<String, ReferenceRows> getReferenceRows() {
        return Map.of(reference.table().name(), reference);
    }

    /** Runs the engine, asserts that its output equals the reference's, and returns the rows of each lifetime by query ID. */
    List<List<List<Object>>> checkEngineOutput() {
        return checkOutput(new GraphDriver(workload, this, random).runScenario(), lifetimes);
    }

    /** Stops up to half of the queries at random moments, and asserts that the output of the others equals the reference's. */
    void checkOutputBesideStoppedQueries() {
        GraphDriver driver = new GraphDriver(workload, this, random);
        StoppedQueries stopped = driver.stopRandomQueries(Math.max(1, 300 / lifetimes.size()));
        CollectedOutput output = driver.runScenario();
        checkOutput(
                output,
                lifetimes.stream()
                        .filter(lifetime ->
                                !stopped.getQueryIds().contains(lifetime.query().id()))
                        .toList());
    }

    private List<List<List<Object>>> checkOutput(CollectedOutput output, List<Lifetime> checked) {
        List<List<List<Object>>> rowsByQueryId = new ArrayList<>();
        for (Lifetime lifetime : checked) {
            StandingQuery query = lifetime.query();
            String label = "%s with strategy %s from %d to %d: %.3000s"
                    .formatted(
                            query.name(),
                            query.strategy(),
                            query.startNanos(),
                            lifetime.endNanos(),
                            workload.queriesByName().get(query.name()).text());
            ReferenceExecutor.Result expected = executeReference(lifetime);
            output.assertEqualTo(label, query, expected);
            rowsByQueryId.add(expected.rows());
        }
        return rowsByQueryId;
    }

    private ReferenceExecutor.Result executeReference(Lifetime lifetime) {
        return ReferenceExecutor.of(lifetime.query().plan())
                .withReference(reference)
                .withStart(lifetime.query().startNanos())
                .withWatermark(lifetime.endNanos())
                .executeRows(rows.stream()
                        .collect(Collectors.groupingBy(row -> workload.streams()
                                .get(workload.getStreamIndex(row.offset()))
                                .name())));
    }

    private EventRow assignPartition(int offset) {
        List<Object> values = workload.rows().get(offset);
        StreamTable stream = workload.streams().get(workload.getStreamIndex(offset));
        int partition = random.nextInt(GraphWorkload.PARTITION_COUNT);
        if (stream.partitioning() != null) {
            int keyIndex = stream.partitioning().columnIndex();
            partition = stream.partitioning()
                    .computePartition(
                            Vector.of(stream.columns().get(keyIndex).type(), List.of(values.get(keyIndex))), 0);
        }
        return EventRow.ofSource((Long) values.get(stream.timeColumnIndex()), partition, offset, values.toArray());
    }

    private ReferenceEntry.Change createReload(long timeNanos) {
        List<List<String>> texts = referenceVersions.get(timeNanos).stream()
                .map(row ->
                        row.stream().map(value -> Objects.toString(value, null)).toList())
                .toList();
        return new ReferenceEntry.Change(timeNanos, true, List.of(), texts);
    }

    /** A query may start late, and may be dropped and created again, at once or later. */
    private void drawLifetimes(String name, SqlText text) {
        LogicalPlan plan = QueryTranslator.translateQuery(text, workload.listTables(), SampleJar.DEFINITIONS);
        long startNanos = random.nextInt(3) == 0 ? drawChangeAfter(Long.MIN_VALUE) : Long.MIN_VALUE;
        while (startNanos < getEndNanos()) {
            long endNanos = random.nextInt(3) == 0 ? drawChangeAfter(startNanos) : getEndNanos();
            DataFormat format = random.nextBoolean() ? DataFormat.JSON : DataFormat.AVRO;
            int partitionCount = random.nextInt(3) == 0 ? 4 : 1;
            Strategy strategy = drawStrategy(plan);
            lifetimes.add(new Lifetime(
                    new StandingQuery(lifetimes.size(), name, plan, startNanos, strategy, format, partitionCount)
                            .withPlacement(drawPlacement(strategy)),
                    endNanos));
            // A copy may also start while the original runs, and then shares its operators.
            startNanos = random.nextInt(3) == 0 ? drawChangeAfter(startNanos) : endNanos;
        }
    }

    private long drawChangeAfter(long timeNanos) {
        List<Long> laterTimes = List.copyOf(changeTimes.tailSet(timeNanos, false));
        return laterTimes.isEmpty() ? getEndNanos() : laterTimes.get(random.nextInt(laterTimes.size()));
    }

    private Placement drawPlacement(Strategy strategy) {
        if (strategy != Strategy.KEY || random.nextBoolean()) {
            return Placement.DEFAULT;
        }
        return new Placement(
                random.nextBoolean() ? List.of(0) : List.of(),
                random.nextBoolean() ? 2 : KeyGroups.COUNT,
                random.nextInt(4));
    }

    private Strategy drawStrategy(LogicalPlan plan) {
        try {
            return Planner.chooseStrategy(plan, Strategy.values()[random.nextInt(Strategy.values().length)], List.of());
        } catch (QueryException _) {
            return Planner.chooseStrategy(plan, null, List.of());
        }
    }
}
