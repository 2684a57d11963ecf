# F19c: The replacement of a suspended query is suspended again before its switch

- State: fixed
- Test: `QuerySuccessionTest.reachesADeferredSwitchAlthoughTheOldDefinitionExceedsTheLimits`
- Found by: the independent test of the fixes to the query lifecycle, by reading

A query above its `'max-output-rate'` was replaced by one with long windows, which is the obvious remedy. `DeferredSwitch` ran the old definition up to the next
boundary under the same limit, so the query was suspended again.

That version now runs without the limits that the user has set. The defaults of unset limits, and the workers' capacity, still apply.

**Cost.** The old definition can exceed its limits until the next common window boundary.
