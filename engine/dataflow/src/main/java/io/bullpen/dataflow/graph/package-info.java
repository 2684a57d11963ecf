/**
 * Instantiates a physical plan for one task. Batches are pushed down the tree as row counts, and columns are pulled up
 * on demand through the expression scope of each node:
 *
 * <pre>
 * stage 0: scan --> scope --> filter --> scope --> pane --> scope --> exchange --.  one message per task and step
 *                                                                                |
 * stage 1: exchange --> scope --> window merge --> scope --> result output    <--'
 * </pre>
 */
package io.bullpen.dataflow.graph;
