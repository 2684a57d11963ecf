# One task per worker on separate machines

## Question

At 2c594c4d the main job missed 2 s in 386 of 600 seconds on separate machines, and one machine never showed that. With one task and one writer per worker, and compressed exchanges,
how far above Kafka's own floor are the main job and mix 42864, and what do their steps wait for? The answer sets the order of the remaining work on the protocol.

## Set-up

Twelve brokers with 4 vCPUs kept three replicas on disk, without syncs. Two hosts ran `bench --instances 2 --retention 90s` at 2M events/s, from the first second. The machines were AMD EPYC VMs with a tunnelled network.
Brokers lost 0.1 to 1.6 of their 4 vCPUs to other guests, and workers about 1 of 8. Each column is one run with default options, reported by the first instance.

| | main job, 9b3f61dc | mix 42864, 469ad55c |
| --- | --- | --- |
| workers; duration | 2 with 4 threads; 240 s | 4 with 8 threads, of which 2 active; 180 s |
| a sample equals the reference | in both instances | in the first; see below |
| median; worst query's p99, s | 4.0; **20.8** | 3.4; **13.2** |
| p99 by minute, s | 19.5, 15.0, 4.7, 2.4 | 12.0, 10.9, 4.6 |
| Kafka's floor under this load: median (p99), ms | 508 (1,472) | 759 (3,545) |
| announced until committed: median; limit, ms | 1,014; 588 | 2,206; 934 |
| until 90% have committed: computing; waiting for tasks; waiting for the commit | 3%; 17%; 80% | 7%; 24%; 69% |
| half and all have finished stage 1; the commit, ms | 145, 178; 764, 1,014 | 439, 555; 1,513, 2,206 |
| causes of the tails: Kafka; late start; slower rows | 85%; 14%; 1% | 78%; 21%; 1% |
| a checkpoint: mean MB; mean duration, s | 189; 4.4 | 659; 7.3 |

## Findings

- **Steps wait for Kafka, and its floor is high under our traffic.** The mix's checkpoints were 77 MB/s before replication, in bursts. I suspect them, but did not run without them.
- **The start is the peak.** The main job began on one worker beside a standby, fell behind, and restarted on both with twice the shards. It took 120 s to drain.
- The mix had two takeovers for a link that "added" 241 and 184 ms. Neither lowered the latency.
- The first attempt at the mix failed its queries within seconds: a prefetch through the snapshot of a shared dictionary read a later string's code. The simulation had never filled a dictionary that far.
- The mix's second instance failed its verification because the source had expired. Its sample probably had under 10,000 rows, which started a larger one from the beginning. A sample beside a feed is no longer enlarged.
- With the 8% symbol, verification ended 46 s after the run, so 160,000 rows a second are near the limit of such a host.

## Second round: questions

These were written before the runs. One machine answers none of them, because its brokers replicate over loopback.

1. Which of a commit's writes takes the time, and where in the broker: its queue, the append, replication or the network?
2. How much of Kafka's floor do checkpoints cause? The same run without them answers that.
3. What is the peak of a start made of, once the job has enough workers?
4. Do 200 one-core workers keep the worst p99 within 1.5 s from the start?
