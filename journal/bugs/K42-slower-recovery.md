# K42: Recovery has become slower

- State: partly fixed
- Test: `TransactionSafetyTest.fencesAWriterAfterABrokerRestartWithoutARoundTripPerPartition`
- Found by: the project's own record

The guarantees of 8f81eaf list 2.3 s for a killed worker, not 1.0 s, and 8.3 s for an isolated broker. Today's code had 2.0, 2.6, 1.9 and 2.5 s, and 6.0 s, so neither is slower.
One kill took 0.5 s to confirm, 0.2 s to fence and activate, and 0.25 s to restore. The rest was a replay of 10 s of the feed.

A restart of all nodes took 56 s against that release's 40 s. The brokers served after 22 s, a coordinator led after 38 s, and the tasks started after 43 s.
The workload has since gained a second stream and dataflow, and eight cold processes share eight cores.

One cause is known. After a restart of the brokers, an aborted transaction may be [split](../kafka-safety.md), so the fencer reads the end of each of its partitions.
It took at least one round trip for each, in sequence. 8f81eaf had no such check. It explains at most the 5 s between the leader and the tasks; the other phases have not been compared.
The fix of [N80](N80-slow-fencing-in-planned-takeover.md) does not apply, because the transaction coordinators have changed.

**Fix.** The partitions of one broker now share each fetch ([N167](N167-fencing-never-ends.md)). The restart of all nodes has not been timed again on an idle machine, and has no expected failure. On an overloaded one it took 80 to 108 s.
