# N167: After a worker and a broker fail together, the fencing may not end

- State: open
- Test: none; it has not been reproduced
- Found by: the fault test

Seed 8010 ran every kind of fault but quotas and saturation at 8f287067, with `--automatic --interval-join --workers 4 --threads 2 --rate 500`. It recovered from 115 faults.
The next, after 62 minutes, was `kill-worker-then-broker`. The dataflow of the 300 queries then had no output for three minutes, and the test ended without an audit.

The small dataflow was fenced after 8 s, and the large one never. The coordinators gave up the lead in turn, every 15 to 45 s, as they do when fencing takes over 10 s. Neither logged a failure of the fencing.
The brokers' data was deleted with the cluster, so the cause is unknown. That commit precedes the fix of [N80](N80-slow-fencing-in-planned-takeover.md). Reading the code gives three suspects:

- The broker's failure moved the transaction coordinators, so each writer's partitions are read, one after another ([K42](K42-slower-recovery.md)).
- The fencer of a former leader continues. When it increments an epoch, every other fencer finds an unexpected one, leaves the ID unchecked and starts again, which in turn disturbs the first.
- For an unchecked ID, `TailFinder.searchTails` reads back 15 minutes in each partition where the writer has no committed batch. The generation was only seconds old, so that may be most of them.

This may be [K31](K31-unexplained-stalls.md).
