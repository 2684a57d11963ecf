# N100: A merge that keeps timing out prevents all other merges

- State: fixed
- Test: `DataflowMergeTest.mergesADataflowWhileTheMergesOfAnEarlierOneTimeOut`
- Found by: an independent test, in which nine resumed queries stayed `catching-up` or `starting`

**Cause.** One merge runs at a time, and each attempt went to the first dataflow that was ready. If its checkpoint was always too slow, the later ones stayed `catching-up`, each with its own pass over the source.

**Fix.** The dataflow whose last failed attempt is oldest, or that has none, goes first.

Slow transaction markers still make all merges slow, by design: a merge stops the primary, so a canceled one backs off. Before the fix, nine simulated queries with markers of up to 1.5 s took over 95 s to merge.
With up to 4 s, three had merged after 351 s. Their results were current meanwhile. A query that stayed `starting` did not repeat: all had started within 15 s of the last `RESUME`.
