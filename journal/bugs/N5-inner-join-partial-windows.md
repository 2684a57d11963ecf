# N5: Windows after an inner interval join are partial at the start

- State: fixed
- Test: `FirstWindowsTest.omitsExactlyTheWindowsThatCanLackARow`
- Found by: an independent test of the core

The first three windows had 15, 55 and 85 of 100 pairs. Engine and reference both kept the windows from the query's start plus
`getDelayNanos`, which is 0 for an inner join. The same join with its inputs exchanged had the same defect through its lower bound.

`WindowStarts` now computes, node by node, the time from which no row is missing, and a window must start there. The reference follows the last
missing row through the plan with its own calendar. A replacement with empty state starts early enough for the new bound, and the notice about
a late first window uses it.

The bound is part of the names of later state, and `verify` must accept what is committed. So window nodes have a stored component, `awaitsInput`, which is false in
stored plans and in plans without a window or a join below a window. A stored query takes the new rule when it is replaced. Until then, only
a restart after a gap can give it partial windows again.

The DuckDB queries of `RandomQueryTest` had the old bound too. They now compute the new one in SQL, for the same seeds and queries, and are still compared exactly.

An outer or `ASOF` join still finds no right row from before the start, and `GAP_FILL` continues no earlier result.

Cost: the first result after an inner interval join comes later by the join's interval.

The script passes after the fix.
