package io.bullpen.dataflow.task;

import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.sink.ReaderSink;
import io.bullpen.dataflow.step.StageOutputs;
import io.bullpen.environment.Scope;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;

/**
 * What the shards of one task share.
 *
 * @param scope the task's protocol thread, on which {@code output} and the listeners are called
 * @param isOutputFull is {@link ReaderSink#isFull} for any thread
 * @param outputListener runs when a shard has added to {@code output}
 * @param timer is used only by shard 0
 * @param progressListener takes the progress and the index of a shard
 */
record TaskParts(
        TaskHost host,
        Scope scope,
        TaskLinks links,
        TaskCounters counters,
        ReaderSink output,
        BooleanSupplier isOutputFull,
        Runnable outputListener,
        StageOutputs exchange,

        CheckpointTimer timer,

        ObjIntConsumer<ReadProgress> progressListener) {}
