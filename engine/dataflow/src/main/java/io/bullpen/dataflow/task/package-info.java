/**
 * One worker's share of a dataflow, as a state machine on a scheduler.
 *
 * <pre>
 *           Progress, combined along a tree of tasks
 *        .---------------------------------------------> Sequencer (task 0)
 *        |                                                   | StepStart
 *   .----|-------- one for each Shard ------------------.    |
 *   | SourceReader --> RowBuffer --> StepRunner <-------+----'
 *   |    |                            | ^  '--> CheckpointStore --> checkpoint files
 *   '----|----------------------------|-|---------------'
 *        |                            v |
 *        | late and rejected     StageExchange <--> Shuffle <--> the other tasks
 *        |                            v
 *        '-------------------> TransactionalSink --> result, side-output and position topics
 * </pre>
 */
package io.bullpen.dataflow.task;
