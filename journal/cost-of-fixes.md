# What the fixes of 0.3.0 cost the main job

`DURATION=70s SAMPLE_QUERIES=1 scripts/measure-targets main` ran alternately on one VM with 32 vCPUs and 64 GiB: 300 queries at 2,000,000 events/s on four worker cores,
with 40 s measured. Each run verified about 12 million rows.

| Commit, in the order of the runs | Events per worker CPU-second | Seconds with a result above 2 s |
| --- | ---: | ---: |
| 9980c942 | 699,000 | 4 |
| f0981507 | 624,000 | 40 |
| 9980c942 | 644,000 | 25 |
| f0981507 | 647,000 | 0 |

An earlier run of f0981507 for 90 s had 630,000, verified 30.6 million rows of four queries, and stayed above 2 s throughout.

The means differ by 5%, which is less than the two runs of 9980c942 do. On that VM, both commits sometimes failed to recover from the cold start's backlog within the warm-up.
Two runs each cannot show whether the fixes cost anything.

The default duration of 630 s does not fit that VM: the brokers' logs filled its 32 GiB of shared memory.
