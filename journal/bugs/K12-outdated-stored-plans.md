# K12: Stored queries keep an earlier release's wrong results

- State: partly fixed
- Test: `DefinitionStatementsTest.correctsThePlanOfAnEarlierReleaseWithoutAStatement`
- Found by: the review of the promises

The catalog stores plans, so a correction of the binder reaches a query only when it is replaced. That holds for the decimal rounding, `SPLIT_PART` and `ROW_NUMBER`
of 0.1.0, and now for F24 to F27, L7a and N8. Only the changelog told the owners.

`SHOW QUERIES` now binds each query's SQL again, once, and reports a plan that is not equivalent (`reportsAStoredPlanThatDiffersFromItsSql`). That needs no list of
corrections.

The catalog lacks the SQL of computed columns, so `OutdatedColumns` recognizes the earlier translations, and `SHOW QUERIES` names the column for each query that depends on it
(`reportsAComputedColumnOfAnEarlierRelease`). In an upgraded table it also names a column whose SQL spelled out such a translation. For that reason too, no automatic correction exists.

The query is no longer silent, but stays wrong until someone replaces it. Replacing it automatically was not tried. A corrected decimal changes the type and the Avro
schema of a result column under its consumers, and a rebuild needs source records that retention may have removed. `UpgradeTest` also holds the promise that a stored
query continues with the release's own output.

An automatic correction cannot keep the other promises. The manual of 0.2.0 says that stored queries keep their types and results until they are replaced. The state of an `UNBOUNDED` frame over a
corrected expression also cannot be recomputed once its records have expired, so the only automatic choices are to keep it or to discard it. The same now holds for the zones of N39.
