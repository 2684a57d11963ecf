# K47c: A replacement with another join delay omits or repeats rows

- State: fixed
- Test: `QuerySuccessionTest.repeatsNoRowWhenAResetLengthensTheJoinDelay`, `omitsNoRowWhenAResetShortensTheJoinDelay`
- Found by: a comparison of the docs with the promises

Since F4, this needs `'state' = 'empty'`. Versions divide the output by result time, and the new one began its own delay before the switch. So a longer
delay repeated the left rows within the difference, and a shorter one omitted them.

**Fix.** With a longer delay, the new version begins at the first left row that the old one has no result for. That is exact if the old branches have one
delay and the new plan has no windows. Otherwise the statement is refused, because a later start would omit a window or another branch's rows.

With a shorter delay, the rows that the old join still holds have new result times below the switch. Committing them after the old results
would break the order of result times, and running both versions at once would give one topic two overlapping intervals, which positions, failures and
`verify` all exclude. So that statement is refused too, and a query with another name and a past `'start'` loses nothing.
Its test now requires the refusal, and as before one result for each row.

**Cost.** Some replacements that were accepted are refused.
