# N70: After an upgrade, a replacement with daily windows in a revised zone waits for months

- State: fixed
- Test: `RevisedZoneTest.refusesASwitchThatOutdatedRulesWouldDefer`
- Found by: the independent test of the fixes of readers

A regression of N39. The stored plan keeps the JDK's rules and the replacement has the release's, so daily windows in Vancouver have no common boundary from November to March. `SHOW QUERIES` examined only the newest version, and so stopped reporting the plan that ran.

`CutTimes.checkZoneRules` refuses a replacement if the outdated rules defer its switch by more than a day. Hourly windows, and daily ones while the rules agree, switch as before. `SHOW QUERIES` reports an outdated version until the output has passed its end.
That also covers a rebuild that is accepted just before the rules diverge and catches up after it, which still waits.

Switching at once would overlap or omit an hour, which is N39. Cost: during those months the query has to be dropped and created again, also for `apply`. The test installs the outdated rules itself, so it runs on every JDK. It fails with the check disabled.

The script expects the replacement to be accepted. A copy that requires the refusal, and the right windows after the query is created again, passes.
