# N167: After a worker and a broker fail together, the fencing may not end

- State: fixed
- Test: `TransactionSafetyTest.completesTwoSlowConcurrentFencings`, `stopsACanceledFencing`, `fencesAnUncheckedWriterWithoutARoundTripPerPartition`, `completesASplitTransactionThatExceedsOneFetchResponse`, `AvailabilityTest.cancelsTheFencingOfAFormerLeader`, `recoversAlthoughEveryCoordinatorFencesSlowly`
- Found by: the fault test

Seed 8010 ran every kind of fault but quotas and saturation at 8f287067, with `--automatic --interval-join --workers 4 --threads 2 --rate 500`. It recovered from 115 faults.
The next, after 62 minutes, was `kill-worker-then-broker`. The dataflow of the 300 queries then had no output for three minutes, and the test ended without an audit.

The small dataflow was fenced after 8 s, and the large one never. The coordinators gave up the lead in turn, every 15 to 45 s, as they do when fencing takes over 10 s. Neither logged a failure of the fencing.
The brokers' data was deleted with the cluster, so the cause is unknown. That commit precedes the fix of [N80](N80-slow-fencing-in-planned-takeover.md).
Directed tests showed four defects that give this symptom. Which of them that run had is not known.

The same seed failed again without the fixes, at 5afaa48a: after 140 recoveries and 100 minutes, `kill-cluster` was followed by the same changes of leader. In thread dumps, the fencers were in
`TailFinder.searchTails`, eight of nine within `scanMarkers`. A run with the fixes, at c8aa8c17 on the same overloaded machine, recovered from that fault in the same minutes, after 108 s.

| defect | fix |
| --- | --- |
| Two fencers whose attempts took over 1 s never ended: each one's unconditional `InitProducerId` made the other repeat its check | The writer of an unchecked ID is fenced already, so the fencer sends only the conditional request. This also covers a former leader that has not noticed its successor |
| The fencer of a former leader continued | The end of a term cancels it, which closes its connections |
| The timeout of a preparation stopped doubling at 160 s, and each successor starts again | It doubles without a limit |
| Tails were read with at least one round trip per partition ([K42](K42-slower-recovery.md)) | The partitions of one broker share each fetch, of up to 1 MiB |

**Unchanged.** For an unchecked ID, the fencer still reads back 15 minutes in each partition where the writer has no committed batch. Kafka has forgotten the start of that
transaction, and its timeout may have been that long, so a shorter read could miss a part of a split transaction.

**Cost.** A change of the leader still discards the reads. With two coordinators and the doubling, a fencing that takes over 10 s ends after up to about five times its duration.

This may be [K31](K31-unexplained-stalls.md).
