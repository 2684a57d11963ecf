/**
 * Joins of two streams: interval, ASOF and window joins.
 *
 * <pre>
 * batch --> runs of equal keys --> RowPruner --> RowLog: chunks of RowFormat rows, chained per key --> expired rows of ASOF: LastRows
 * end of step: due keys --> KeyRows of both inputs --> RowMatcher --> pairs of addresses --> JoinOutput
 * </pre>
 */
package io.bullpen.runtime.join;
