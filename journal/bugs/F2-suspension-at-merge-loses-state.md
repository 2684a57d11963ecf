# F2: A query that is suspended at its merge never saves its state

- State: fixed
- Test: `DataflowMergeTest.savesTheStateOfAQueryThatIsSuspendedAtItsMerge`
- Found by: the independent test of saved state

Every `RESUME` failed with "the position topic lists only 0 parts of the saved state".

The primary already stood at the merge's time, so only a change of `Sequencer.PlanVersion` could make it switch its graph. That
listed the running queries, and a query that is suspended at this time is not one. The primary never loaded the merge's checkpoint.

`PlanVersion` now also lists the queries whose state is saved at that time. It then covers the same queries as
`GraphSwitcher.listQueriesWithState`. State that 0.2.0 has lost in this way stays lost. There is no cost.

The script passes after the fix.
