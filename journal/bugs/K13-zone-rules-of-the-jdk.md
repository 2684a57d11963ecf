# K13: Time zone rules come from each node's JDK

- State: fixed
- Test: `WindowExamplesTest.takesZoneRulesFromTheReleaseInsteadOfTheJdk`
- Found by: reading the code

Two nodes with different JDK updates, or a replay after an update, could disagree about a window. The JDK of the build machine has the rules 2026a, and starts
Vancouver's days of December 2026 an hour later than 2026e does.

`ZoneDatabase` now takes the rules from the ThreeTen backport, a library in the release, for windows and `FROM_UTC_TIMESTAMP`, in the engine and the reference.
All nodes of a cluster run one release. Storing the rules in each plan would also survive upgrades, but a query would then keep an abolished clock change forever.

Cost: a change of a zone's law now needs a new release of Bullpen, with an upgrade step. A name that only a later JDK knows still takes that JDK's rules.
