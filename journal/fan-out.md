# One reader for all subscribers

**Problem.** Each subscriber fetched and decoded the whole result topic, and kept the few rows of its filter. With 300 subscribers, rows arrived
after 6.7 s. The target was 10,000 subscribers of ten symbols each within 100 ms, on 4 cores.

## Push or pull

| Option | Outcome |
| --- | --- |
| One reader pushes into a queue per subscriber. A subscriber whose queue fills reads Kafka by itself until it has caught up. | Rejected by reasoning. After a failover all subscribers are behind, which makes 10,000 private readers. It also has two paths and a handover between them. |
| The same, but a full queue disconnects | Rejected by reasoning. A resumed subscriber is behind as well. |
| Decoded chunks in a shared cache. A subscriber is a vector of offsets, and pulls. | Chosen. A slow subscriber holds no rows, and one that is behind shares its fetches with the others. |

A chunk links its rows by the hash of the key, so a subscriber visits only the rows of its keys, and is woken only by a chunk that has one.
An index is one more subscriber, without a filter.

The first version began the shared tail at the end of the partition. A test with an open transaction showed that this can lie after the last
stable offset, where a new subscriber begins. The tail is now lowered to it.

## Measurements

`scripts/measure-serving subscribers 10000` on 4 cores of a machine with other load, one run each. The delay is counted from when a separate
`read_committed` consumer sees the row. 100,000 rows/s are delivered, in one burst per second. No subscriber's rows differed from that consumer's.

| Version | Median | p99 | CPU per subscriber and burst: session, event loop | Shared reader |
| --- | --- | --- | --- | --- |
| First | 175 ms | 345 ms | 60 µs, 30 µs | 55 ms/s |
| `COPY` text without escaping where none is needed, hashes kept beside the links, larger chunks, no timer without authentication | 123 ms | 248 ms | 43 µs, 24 µs | 30 ms/s |

An otherwise idle machine gave [the same delays](earlier-measurements.md#indexes-and-subscribers). Transparent huge pages saved no CPU time.

The delay is the CPU time of a burst divided by the cores, because all bars of a second become visible together. One write to a loopback socket
costs 15 to 19 µs in the kernel, so 10,000 of them take about 43 ms of 4 cores whatever the server does.

## Writing from the event loops

A subscriber with a filter by keys alone now lends its cursor to its connection's event loop (`RowRelay`), and its own thread wakes only when the client falls behind.
These runs of 15 s followed each other on the same 4 cores of a busy machine:

| Version | Median | p99 | CPU per subscriber and burst: user, kernel | Shared reader |
| --- | --- | --- | --- | --- |
| Before | 145 ms | 274 ms | 50 µs, 24 µs | 42 ms/s |
| Event loops | 101 ms | 194 ms | 29 µs, 14 µs | 35 ms/s |
| Also results decoded in batches, no dispatch in a large burst, and numbers without temporary strings; two runs | 94 ms, 82 ms | 177 ms, 169 ms | 31 µs, 17 µs | 25 ms/s |

An earlier run of the last version, of 20 s, had a p99 of 208 ms. **The target of 100 ms is missed.** It leaves 30 µs per subscriber after the shared reader, of which the kernel takes 17.
A profile of the event loops is flat: finding and boxing rows 35%, mostly cache misses; the kernel 24%; Netty 18%; formatting 13%. Not tried:

- One row-major buffer of encoded rows per chunk. A row has only 2.5 subscribers here, so this would save perhaps a fifth.
- Batching the writes with io_uring, and a collector without the pauses of 15 to 23 ms.
- The same path for subscriptions to indexes and for server-sent events, which still use their own threads.
