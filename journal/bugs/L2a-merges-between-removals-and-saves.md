# L2a: Merges during a purge, a failed primary, and saved state from two dataflows

- State: fixed
- Test: `DataflowMergeTest.readsTheSavedStateThatWasWrittenLastWhateverItsGeneration`
- Found by: the independent test of saved state, by reading

- **A merge between two removals.** F59's fix removes the state in which it mattered: all versions have ended before the first removal. No test aims
  a merge at that interval.
- **No owner of side outputs after a failed primary.** `SideOutputOwnershipTest.continuesInACatchUpDataflowThatOutlivesItsFailedPrimary` showed that
  all later records were missing. F3's fix covers it.
- **`PositionLog.readSavedState` took the highest generation.** A catch-up dataflow's generation 5 could leave a part that the primary's generation 1, with fewer
  tasks, did not replace, and `RESUME` then failed. The test writes those parts itself. Every complete save replaces the part of task 0, so that part now selects the set.
  The format is unchanged.
