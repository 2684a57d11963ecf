package io.bullpen.dataflow.step;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.state.PageFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The operators of a shard between two generations. None of their stages is running.
 *
 * @param loggedStep the step after which {@code log} has every stage that {@code graph} has run, all with the same plan
 * @param consumedStep the last step of which it has run all stages
 * @param released the end of the last step whose source rows it has taken
 * @param checkpointFiles the page files that its last checkpoint names, some of which may not be stored
 */
public record SuspendedGraph(
        TaskGraph graph,
        StageLog log,
        long loggedStep,
        long consumedStep,
        Position released,
        List<PageFile> checkpointFiles) {

    public SuspensionReport.SuspendedShard describeShard(int shard) {
        return new SuspensionReport.SuspendedShard(shard, loggedStep, consumedStep, log.copySharedSteps());
    }

    /** Returns where new readers continue: in each partition at the last replay point below which the side outputs are committed. */
    public Generation.Recovery locateReaders(Generation.Recovery recovery) {
        Map<Integer, SourcePoint> points = new TreeMap<>();
        recovery.checkpoint().replayPoints().forEach(point -> points.put(point.partition(), point));
        log.streamReplayPoints().forEach(point -> {
            ReadPosition committed = recovery.readPositions().get(point.partition());
            if (committed != null && point.offset() <= committed.offset()) {
                points.merge(point.partition(), point, (first, next) -> next.offset() > first.offset() ? next : first);
            }
        });

        return recovery.withCheckpoint(Checkpoint.createInitial(released, List.copyOf(points.values())));
    }
}
