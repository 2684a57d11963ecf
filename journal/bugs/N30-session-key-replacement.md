# N30: A replacement that changes the keys of SESSION omits or repeats sessions

- State: fixed
- Test: `QuerySuccessionTest.refusesToChangeWhichRowsFormASession`
- Found by: the independent test of the lifecycle fixes

With a finer key, 50 of 100 rows were in no session, and with a coarser one in two. Versions divide the output by result time, and N1's fix compared only the gaps,
although a session's end also depends on which rows belong to it.

A replacement that changes a session's keys, or a filter below it, is now refused unless `'state' = 'empty'`. That includes a filter on the key alone, which would be safe.
[N50](N50-session-input-replacement-loses-rows.md) extends it to joins and unions.

The test failed before the change, and the reproduction passes on real processes after it.
