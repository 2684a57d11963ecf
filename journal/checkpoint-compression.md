# Compressing page files

## Problem

A checkpoint of the main job had 125 to 137 MB, against 57 MB in 0.3.0, and those of the mixes loaded the brokers for which every step waits.
That figure counted raw pages. Kafka's lz4 halved them, and a blob store got them all.

One checkpoint of `bench-graph --tasks 1`, 10 s after the previous one, in MB:

| | raw | live | lz4 | of the raw bytes |
| --- | ---: | ---: | ---: | --- |
| `standard.sql`, 2M events/s | 163 | 118 | 87 | chunks of frames 111, their records 32, panes 20 |
| mix 42864, 1M events/s | 414 | 293 | 194 | records of frames 222, chunks 138, panes 35, keys 9, journals 10 |
| options, 190,000 contracts, 250,000 events/s | 1,239 | 942 | 494 | records of frames 1,052, panes 100, chunks 55, journals 32 |

## Options

| option | verdict |
| --- | --- |
| The difference of a record from its last stored version | Not built. At the target rates, the rarest key of the main job gets 50 rows in 10 s and a contract 27, so most of a record's 64 rows are new. It also keeps a third copy in memory, and a restore would follow chains. |
| A codec in each operator | Not built. It serializes again, and ties the stored format to layouts that are still being tuned. |
| **One codec for all pages, on the upload's thread** | Chosen. |

A page notes the sizes of its entries until it is frozen. The codec omits dead entries, transposes those of similar size into byte columns, and subtracts from each column the one that a sample
shows to be nearest. That finds the row size of a chunk and equal filters without knowing either. Zstandard then codes the columns, ordered by their randomness.

These are the same files under each codec, with the milliseconds of one core of an AMD EPYC. They are from shorter runs than those above.

| | raw MB | lz4 | Zstandard 1 | **columns and Zstandard 1** | decoding, ms |
| --- | ---: | --- | --- | --- | ---: |
| `standard.sql` | 144 | 76 in 259 ms | 67 in 417 ms | **46 in 472 ms** | 269 |
| mix 42864, 700,000 events/s | 311 | 128 in 490 ms | 101 in 725 ms | **89 in 846 ms** | 531 |
| options, 20,000 contracts, 130,000 events/s | 232 | 101 in 293 ms | 83 in 481 ms | **66 in 838 ms** | 420 |

So the brokers get 0.6 to 0.7 times the bytes, and a blob store 0.3 times. I had expected half of lz4's. Chunks of prices reach that, but
the other values are nearly random: the order-0 entropy of the columns alone is 30, 58 and 51 MB. Level 3 saved 2% to 7%, and a window of 4 MiB, which finds equal
panes of different windows, 1% to 6%. Both took longer, and neither was kept.

Clearing the rows of an open chunk when it is sealed took the records of the options workload's histories from 4.5 to 3.4 MB, of 14.8 MB in all.

On the broker, the main job at 1M events/s now takes 5.9 MB/s of checkpoints, against 7.6 MB/s in 0.3.0, in one run each. The codec is 7% to 8% of a worker's time on the options workload during a
catch-up. Half of that is Zstandard, whose search for matches no parameter made much cheaper.

## Bit planes in place of Zstandard

The codec above took 4.8% of a worker on the main job and on mix 42864, and 20% on the stress case `large-state`. Half of that was Zstandard. These are the sizes, in MB, of the columns of one
checkpoint under other codes. A *line* is 64 rows of one column, and 28% to 70% of all lines equal their prediction.

| code of a line | `standard.sql` | mix 42864 | mix 42867 |
| --- | ---: | ---: | ---: |
| none | 51.9 | 102.3 | 230.9 |
| order-0 entropy of each column | 13.4 | 29.1 | 26.3 |
| Zstandard 1, across lines | 16.0 | 33.5 | 32.3 |
| each bit plane alone, without its zero bytes | 20.4 | 40.6 | 42.7 |
| Elias gamma, plane by plane | 16.7 | 36.0 | 36.1 |
| **low planes whole, and the high ones only for outliers** | 16.4 | 34.4 | 33.8 |

The last is also the simplest to decode. Zstandard keeps the headers of the lines and the entries that are in no matrix, which are mostly segments of windows.

| the same files, on one busy core | before: MB | encoding, decoding, ms | after: MB | encoding, decoding, ms |
| --- | ---: | --- | ---: | --- |
| `standard.sql`, 75 MB | 27.3 | 358, 138 | 27.8 | 181, 114 |
| mix 42864, 148 MB | 46.4 | 517, 227 | 46.9 | 299, 186 |
| mix 42867, 301 MB | 48.0 | 760, 393 | 48.7 | 485, 337 |

I had expected a factor of four, and got 1.6 to 2.0. What remains is Zstandard (27%), the choice and writing of planes (18%), the predictions (17%), the list of entries (14%) and gathering rows (13%).
The Vector API would save about a third of that, under 1% of a worker. It was not used, because it is slow until C2 has compiled it, and a restore often runs in a new process. The transpositions and the
choice of predictors are plain loops with one index, which C2 vectorizes. Matrices from 24 rows on, in place of 48, changed neither size nor time.

## The interval

Its budget was 4 raw bytes per event, of which about 2 reached a broker. It is now 2 compressed ones, so the interval is shorter at the same load. A moved shard replays that much, so the limit first fell from 30 to 15 s.
But 6,000 contracts of the options workload, at their target rate, upload 31 MB every 15 s, which would be 520 MB/s for all. The sum of an upload's cost, which falls with the interval, and a replay's, which grows, is least at
the square root of the bytes. So the interval follows that above 9 s, up to 60 s.

Any dataflow may supersede 4 MB/s. With 1 MB/s, the stress case `large-state` chose 15 s, and uploaded 9.8 MB/s; few of its 5M keys repeat, so the longer interval saved little.
