package io.bullpen.dataflow.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Event times are small numbers of nanoseconds, so no step passes a whole second unless a test says so. */
class SequencerTest {
    private static final int INTERVAL_MILLIS = 100;
    private static final int DATAFLOW_ID = 1;
    private static final StreamTable TABLE = (StreamTable) ((Statement.CreateTable)
                    StatementParser.parseStatement(
                            SqlText.of(
                                    "CREATE TABLE t (ts TIMESTAMP(9), WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ('topic' = 't', 'format' = 'json')")))
            .table();

    private final Simulator simulator = new Simulator(1);
    private final Scope scope = new SimulatedProcess(simulator).createScope();
    private final CheckpointTimer checkpoints = new CheckpointTimer(scope, Position.atTime(0));
    private final List<TaskMessage.StepStart> steps = new ArrayList<>();
    private Catalog catalog = Catalog.EMPTY;
    private Sequencer sequencer;

    @Test
    void waitsForTheIntervalUnlessRowsAreBackloggedOrASecondEnds() {
        startSequencer();
        reportLimit(10);
        reportLimit(20);
        assertStepEnds(10);

        simulator.runFor(INTERVAL_MILLIS);
        assertStepEnds(10, 20);

        reportBacklog(Position.atTime(30));
        reportLimit(1_000_000_000);
        assertStepEnds(10, 20, 30, 1_000_000_000);
    }

    @Test
    void extendsTheLastStepOfASecondByUpToAQuarterOfTheInterval() {
        startSequencer();
        reportLimit(900_000_000);
        reportLimit(990_000_000);

        simulator.runFor(INTERVAL_MILLIS + 20);
        assertStepEnds(900_000_000);
        simulator.runFor(5);
        assertStepEnds(900_000_000, 990_000_000);
    }

    @Test
    void aFullStepIsUrgentOnlyIfItsRowsWereWaiting() {
        startSequencer();
        reportLimit(10);
        reportLimit(20);
        reportBacklog(Position.atTime(30));
        reportBacklog(Position.atTime(40));

        assertThat(steps).extracting(TaskMessage.StepStart::isUrgent).containsExactly(false, false, true);
    }

    @Test
    void ignoresALimitThatPrecedesTheLastAnnouncement() {
        startSequencer();
        reportLimit(10);
        sequencer.onProgress(new TaskMessage.Progress(
                0, Position.atTime(20), true, 0, 0, Long.MAX_VALUE, Position.BEGINNING, false));
        simulator.runFor(1000);

        assertStepEnds(10);
    }

    @Test
    void startsAtMostThreeStepsBeyondTheCreditedOne() {
        startSequencer();
        for (int limit = 1; limit <= 5; limit++) {
            sequencer.onProgress(new TaskMessage.Progress(
                    steps.size(), Position.atTime(limit), true, 0, 0, Long.MAX_VALUE, Position.BEGINNING, false));
        }
        assertStepEnds(1, 2, 3);

        sequencer.onProgress(
                new TaskMessage.Progress(3, Position.atTime(6), true, 1, 0, Long.MAX_VALUE, Position.BEGINNING, false));
        assertStepEnds(1, 2, 3, 6);
    }

    @Test
    void endsAStepAtEachCommittedPositionAndEachCut() {
        startSequencer(Position.atTime(10), Position.atTime(30));
        recordChanges(addPlanVersion(20));
        IntStream.range(0, 4).forEach(_ -> reportBacklog(Position.atTime(40)));

        assertStepEnds(10, 20, 30, 40);
        assertThat(steps).extracting(TaskMessage.StepStart::planChange).containsExactly(false, true, false, false);
    }

    @Test
    void dividesATimestampOnlyIfItAloneExceedsTheRowBudget() {
        startSequencer();
        Position insideTimestamp = new Position(10, 7);
        reportBacklog(insideTimestamp);
        reportBacklog(insideTimestamp);

        assertThat(steps).extracting(TaskMessage.StepStart::end).containsExactly(Position.atTime(10), insideTimestamp);
        assertThat(sequencer.holdSteps(catalog.version())).isEqualTo(11);
    }

    @Test
    void takesNoCheckpointInsideATimestamp() {
        startSequencer();
        simulator.runFor(10_000);

        reportBacklog(new Position(0, 7));
        reportBacklog(new Position(10, 7));

        assertThat(steps).extracting(TaskMessage.StepStart::checkpoint).containsExactly(false, true);
    }

    @Test
    void holdsStepsUntilTheNextCatalogVersion() {
        startSequencer();
        reportLimit(10);
        assertThat(sequencer.holdSteps(catalog.version())).isEqualTo(10);
        reportBacklog(Position.atTime(20));
        simulator.runFor(1000);
        assertStepEnds(10);

        recordChanges();
        assertStepEnds(10, 20);
        assertThat(steps.getLast().catalogVersion()).isEqualTo(catalog.version());
    }

    @Test
    void announcesAnEmptyStepForAChangeAtTheEndOfTheLastOne() {
        startSequencer();
        reportLimit(10);
        recordChanges(addPlanVersion(sequencer.holdSteps(catalog.version())));
        reportBacklog(Position.atTime(20));

        assertStepEnds(10, 10);
        assertThat(steps.getLast().planChange()).isTrue();
    }

    @Test
    void stopsAtAPendingMerge() {
        startSequencer();
        recordChanges(new DataflowChange.AddMerge(new Merge(9, 10, null)).forDataflow(DATAFLOW_ID));
        reportBacklog(Position.atTime(20));
        reportBacklog(Position.atTime(20));
        assertStepEnds(10);

        recordChanges(new DataflowChange.RemoveMerge(9).forDataflow(DATAFLOW_ID));
        assertStepEnds(10, 20);
    }

    @Test
    void lengthensTheDefaultIntervalAfterALargeCheckpoint() {
        startSequencer();
        checkpoints.completeCheckpoint(/* supersededBytes= */ 178_000_000, /* eventCount= */ 0);
        reportLimit(10);
        reportLimit(10);

        simulator.runFor(17_000);
        assertThat(steps).noneMatch(TaskMessage.StepStart::checkpoint);
        simulator.runFor(6000);
        assertThat(steps.getLast().checkpoint()).isTrue();
    }

    @Test
    void checkpointsAQuietFeedOnceAndOpensOneCheckpointAtATime() {
        startSequencer();
        for (int limit : List.of(10, 10, 20, 20)) {
            reportLimit(limit);
            simulator.runFor(10_000);
        }
        checkpoints.completeCheckpoint(0, 0);
        simulator.runFor(10_000);
        checkpoints.completeCheckpoint(0, 0);
        reportLimit(20);
        simulator.runFor(10_000);

        assertStepEnds(10, 10, 20, 20);
        assertThat(steps).extracting(TaskMessage.StepStart::checkpoint).containsExactly(false, true, false, true);
    }

    @Test
    void endsAStandbysStepsWhereTheActiveGenerationMayHaveCommittedAndGoesNoFurther() {
        startStandby();
        followSteps(catalog.version(), /* committedNanos= */ 10, 20, 30);

        for (int limit : List.of(5, 20, 20, 25, 100, 100)) {
            reportLimit(limit);
            simulator.runFor(10_000);
        }

        assertStepEnds(10, 20, 30);
        assertThat(steps).noneMatch(TaskMessage.StepStart::checkpoint);
    }

    @Test
    void keepsAStandbyWaitingForTheCatalogOfTheActiveSteps() {
        startStandby();
        followSteps(catalog.version() + 1, /* committedNanos= */ 20);
        reportLimit(100);
        assertStepEnds();

        recordChanges(addPlanVersion(15));
        reportLimit(100);

        assertStepEnds(15, 20);
    }

    @Test
    void endsStepsAtTheStoredPositionsThatAStandbyHasMissed() {
        startStandby();
        followSteps(catalog.version(), /* committedNanos= */ 10);
        reportLimit(100);

        sequencer.takeOver(createRecovery(Position.atTime(30), Position.atTime(40)));
        for (int count = 0; count < 3; count++) {
            reportBacklog(Position.atTime(100));
        }

        assertStepEnds(10, 30, 40, 100);
    }

    /** The previous generation has sent its partial aggregates at that checkpoint, and this one still has them. */
    @Test
    void admitsNoReplicaAtAnInheritedCheckpointThatWasNoCutOfItsOwn() {
        startStandby();
        followSteps(catalog.version(), /* committedNanos= */ 10);
        reportLimit(100);
        sequencer.takeOver(createRecovery(Position.atTime(10))
                .withCheckpoint(Checkpoint.createInitial(Position.atTime(10), List.of())));
        assertStepEnds(10);
        assertThat(sequencer.admitReplica(steps.getLast())).isFalse();

        simulator.runFor(10_000);
        reportLimit(100);

        assertStepEnds(10, 100);
        assertThat(sequencer.admitReplica(steps.getLast())).isTrue();
    }

    /** A join broadcasts the state of a split key only in the first step of a graph. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildsAPlanWithSplitKeysWhereAReplicaStarts(boolean joinsBeforeTheCheckpoint) {
        startSequencer();
        var split = new KeySplit("name", List.of(new KeySplit.SplitKey("frequent", 0.5)));
        recordChanges(catalog.getPlan(DATAFLOW_ID).withVersion(0, PlanChoices.NONE.withKeySplits(List.of(split)), 0));
        reportLimit(10);
        sequencer.setJoining(joinsBeforeTheCheckpoint);
        simulator.runFor(10_000);
        reportLimit(20);
        assertThat(steps.getLast().checkpoint()).isTrue();
        assertThat(sequencer.admitReplica(steps.getLast())).isEqualTo(joinsBeforeTheCheckpoint);

        reportLimit(20);

        assertThat(steps.getLast().end()).isEqualTo(Position.atTime(20));
        assertThat(steps.getLast().planChange()).isTrue();
        assertThat(sequencer.admitReplica(steps.getLast())).isTrue();
    }

    private void followSteps(long catalogVersion, long committedNanos, long... endsNanos) {
        List<Position> ends =
                Arrays.stream(endsNanos).mapToObj(Position::atTime).toList();
        sequencer.followSteps(
                new TaskMessage.ActiveSteps(catalogVersion, Position.atTime(committedNanos), Position.BEGINNING, ends));
    }

    private static Generation.Recovery createRecovery(Position... committedPositions) {
        return new Generation.Recovery(
                1,
                Checkpoint.createInitial(Position.atTime(0), List.of()),
                new OutputPositions(List.of(committedPositions), Map.of()),
                Map.of(),
                Map.of(),
                RowCounts.ZERO);
    }

    private void startStandby() {
        startGeneration(new Generation(1, /* active= */ false, List.of(), createRecovery()));
    }

    private void startSequencer(Position... committedPositions) {
        startGeneration(new Generation(1, /* active= */ true, List.of(), createRecovery(committedPositions)));
    }

    private void startGeneration(Generation generation) {
        DataflowEntry created = new DataflowEntry(DATAFLOW_ID, new QueryGroup(List.of("t"), 0), 0, List.of(), true);
        DataflowEntry dataflow = created.withGeneration(generation);
        TaskSettings settings = TaskSettings.forHeap(1 << 28, Path.of("unused"));
        sequencer = new Sequencer(scope, dataflow, settings, INTERVAL_MILLIS, () -> 0, checkpoints, steps::add);
        sequencer.start();
        recordChanges(new StreamEntry(TABLE, "id", 1, List.of(), Map.of()), dataflow);
    }

    private CatalogChange addPlanVersion(long cutNanos) {
        return catalog.getPlan(DATAFLOW_ID)
                .withVersion(cutNanos, PlanChoices.NONE.withStrategies(new TreeMap<>(Map.of(5, Strategy.KEY))), 0);
    }

    private void recordChanges(CatalogChange... changes) {
        catalog = catalog.apply(List.of(changes));
        sequencer.onCatalog(catalog);
    }

    private void reportLimit(long watermarkNanos) {
        sequencer.onProgress(new TaskMessage.Progress(
                steps.size(),
                Position.atTime(watermarkNanos),
                false,
                steps.size(),
                0,
                Long.MAX_VALUE,
                Position.BEGINNING,
                false));
    }

    private void reportBacklog(Position limit) {
        sequencer.onProgress(new TaskMessage.Progress(
                steps.size(), limit, true, steps.size(), 0, Long.MAX_VALUE, Position.BEGINNING, false));
    }

    private void assertStepEnds(long... expectedNanos) {
        assertThat(steps.stream().mapToLong(step -> step.end().timeNanos()).toArray())
                .containsExactly(expectedNanos);
    }
}
