# The baseline, and the first measurements of the whole system

## The baseline

The tag `baseline` is commit `4548b35`, the first that ran the 300 queries on separate processes with verified output.

```sh
./bullpen bench --preload --duration 20s --workers 1 --threads 4 --pin-workers \
    --generator-threads 8 --sample-queries 6 --sample-keys 0.01
```

These are three runs of 40M events on a 32-vCPU AMD EPYC (family 25), alternating with commit `1e57b65`.

| | baseline | `1e57b65` |
| --- | --- | --- |
| events/s | 1.33M, 1.70M, 1.72M | 1.81M, 1.93M, 1.82M |
| events per CPU-second | 377k, 483k, 487k | 511k, 539k, 508k |
| the same, second half | 515k, 577k, 554k | 600k, 622k, 592k |
| mean checkpoint | 66-78 MB | 85-88 MB |
| longest pause of a task | 475-792 ms | 397-584 ms |

The later commit has generated field sequences in the codecs, prefetching in `OVER`, shorter checkpoint chains, and the
parallel collector on a pre-touched heap. Together they gained 6%. They were not timed one by one on the whole system.

## Wrong guesses

**The first profile blamed array growth.** On an 8-core VM the baseline reached 191k events per CPU-second, with `memcpy`,
`memset` and `Arrays.copyOf` on top. The arrays were not the cause. A test that only allocates showed that the first
touch of memory cost 1.2 to 1.8 s per GB on that VM, and 4.8 to 5.8 s with huge pages. A worker with dedicated cores now
touches its heap at the start.

**Generating the encoder was to halve its cost.** On a noisy VM, in two alternating runs, the generated Avro decoder took
145-161 ns against 231-234 ns. The generated encoder took 105-118 ns against 98 ns for the one that wrote a column at a
time, and on another machine 58-74 ns against 66-73 ns. So it gains nothing that could be measured. It stays because it
needs no scratch buffer. Commit `6c5c4dd` replaces one with the other.

## Recovery took 23 seconds

With one of three 4-thread workers killed at 2M events/s, output stopped for 22.8 s. The simulation recovers in a few
seconds, so the cause had to be in the Kafka code. The first guess was an open transaction that waited for its 15 s
timeout. The coordinator's log of a 6-task run showed otherwise: 6.1 s passed between recording the generation and
activating it, about a second per task.

The time was in `Admin.fenceProducers` with a list of IDs, which appears to back off between the IDs of one transaction
coordinator. With one call per ID, the same interval was 0.18 s, and that run's output gap fell from about 9 s to 4.3 s.
