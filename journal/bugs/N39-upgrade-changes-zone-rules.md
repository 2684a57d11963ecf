# N39: An upgrade that changes a time zone's rules commits one overlapping, partial window

- State: fixed
- Test: `ZoneDatabaseTest.keepsTheJdksRulesForAnIdThatAnEarlierReleaseStored`
- Found by: the independent test of the fixes of values

K13's fix takes the rules from the release and not from the JDK. Where they differ, as for `America/Vancouver` in 2026a and 2026e, a restored window got the bounds of the new
grid: one daily window overlapped its predecessor and had 138 of 144 rows, and `verify` rejected the earlier output.

New plans now store such a zone as `America/Vancouver@2026e`, in windows and in `FROM_UTC_TIMESTAMP`. The plain ID, which 0.2.0 stored, keeps the JDK's rules. So the query keeps its grid and its
node IDs, shares no state with a new one, and is reported as outdated (K12). The 11 zones are a fixed list, from a comparison of both databases, because node IDs must not depend on a node's JDK.
The list omits Bogota, Tehran, Gaza and Hebron, whose first difference is decades away from today.

Cost: such a query stays exposed to K13 until it is created again. A zone that changed between a JDK's older rules and 2026a is not covered.

The script passes after the fix.

With the fix's condition in `ZoneDatabase.loadRules` removed, the test fails: it gets the release's rules.
