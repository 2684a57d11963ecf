# K30: Statements queue behind slow holds, and a creation defers the start of another table

- State: partly fixed
- Test: `QueryStartTest.startsADataflowDuringASlowCreationOnAnotherTable`; expected failure `completesConcurrentStatementsWithinThreeSlowCommits`
- Found by: the project's own record

Any running `CREATE QUERY` kept every new dataflow from starting, for up to 30 s. The test's query had no rows while a creation waited for another
table's source. A creation now defers only the dataflows of its own streams.

The simulation had also shown statements that waited 70 to 110 s while every Kafka transaction was slow. [L4](L4-shared-queues.md) lets other statements
overtake one that waits for its hold, and lets `statement_timeout` end the wait. Each statement still needs a catalog transaction of its own, so
a burst of them takes at least that many commits. Sharing a transaction would need statements to be validated against changes that are not yet recorded, which was not tried.

**Cost.** A creation that still waits in the queue defers nothing, so it can need a second pass over the source.
