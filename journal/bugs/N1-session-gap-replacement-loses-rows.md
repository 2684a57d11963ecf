# N1: A replacement that changes the gap of SESSION omits or repeats sessions

- State: fixed
- Test: `QuerySuccessionTest.refusesToChangeTheGapOfSessions`
- Found by: the independent test of the core

**Symptom.** From 30 s to 5 s, 25 rows were in no session. From 5 s to 30 s, they were in two.

**Cause.** Versions divide the output by result time, which for a session is its last row plus the gap. Only join delays were compared.

**Fix.** The gaps of all branches are compared as the delays are, and a branch without sessions has none. A change is refused without `'state' = 'empty'`.
No switch time can be right in general, because some key can have an open session at any time.

**Other places checked.** `SESSION` in an `OVER` has one result at each row's own time. `GAP_FILL` has results at window ends only.

**Cost.** Such a replacement needs `'state' = 'empty'`, or a new query.

**Script.** It stops at the refusal. A copy that accepts the refusal, and still requires one session per row, passes.
