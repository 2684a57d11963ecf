/**
 * Describes the rows of a stream. Statistics affect the cost of a plan and never its output, so none is stored.
 *
 * <pre>
 * reader: RowSampler --SampleReport, each second--> leader: SampleWindow --> frequent values
 *                                                                       '--> StreamSample --> estimates for the planner
 * </pre>
 */
package io.bullpen.statistics;
