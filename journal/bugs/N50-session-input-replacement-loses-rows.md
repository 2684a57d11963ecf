# N50: A replacement that changes a join or union below SESSION omits or repeats sessions

- State: fixed
- Test: `QuerySuccessionTest.refusesToChangeAJoinOrUnionBelowASession`
- Found by: the independent test of the core

50 rows were in no session, or in two. [N30](N30-session-key-replacement.md) compared only the names of the keys and the filters, although a join also removes rows, and a
union's column has one name whatever its branches select.

`SessionSignature` now describes which rows reach the sessions, and traces each key to the source columns. Any node that it has no rule for is compared whole, so an
unforeseen change is refused. Comparing every input whole would have refused a changed aggregate argument, or an added `LEFT JOIN` of a reference table.

**Cost.** Any change to a join of streams or a ranking below `SESSION` needs `'state' = 'empty'`.

**Script.** It passes after the fix.
