/**
 * One thread's share of a dataflow, as a state machine on a scheduler.
 *
 * <pre>
 *          Progress, CheckpointPart, combined along a tree
 *        .------------------------------------------> Sequencer (task 0)
 *        |                                                | StepStart
 *  SourceReader --> RowBuffer --> StepRunner <------------'
 *        |                         |  |  ^ Shuffle: shuffle messages to and from every task
 *        | late and rejected       |  '--> CheckpointStore --> checkpoint topic
 *        '-----------------> TransactionalSink --> result, side-output and position topics
 * </pre>
 */
package io.bullpen.dataflow.task;
