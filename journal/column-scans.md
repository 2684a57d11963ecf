# Decoding a field of all records at a time

## Problem

Decoding an Avro trade took 80 ns of the main job's 1,050, for seven fields. The generated parser ran once per record, so it loaded every column's array, range and
dictionary again for each value, and checked each length against the record's end. A JSON record of 100 columns cost 13 µs.

## Design

[An earlier loop per column](record-path-speed.md#reading) called the same general methods, and lost. A `RecordScan` differs in three ways:

- A **kernel** takes only the usual values of one field, and has no call. It returns at any other value, which the general method reads before the kernel resumes.
- No kernel compares a position with its record's end. One comparison after the last field finds every overrun.
- A scan decides nothing. A record that fails it for any reason is parsed again by itself, so the rejected records and their messages are the same.

JSON has no schema, so `JsonLayout` divides a sample record into constants and values. When more than half of a call's records fail, the decoder takes a new sample, and omits the scan
for a doubling number of calls. Records with arrays are never scanned.

## Result

`FormatsBenchmark` on a shared Emerald Rapids VM, in ns per trade, as the minimum of 31 passes. Each pair ran at the same time.

| format | a record at a time | scans |
| --- | --- | --- |
| Avro | 70 | 48 |
| JSON | 154 | 110 |
| Protobuf with a registry, not at the same time | 110 | 103 |

Protobuf's decimals are text and its times are nested messages, and neither has a kernel. In the worker, Avro fell from 80 to 55 ns per event.

I had counted 22 ns for Avro. A varint still takes about 45 instructions, of which a third compact its bits. `Long.compress` would do that in one, but is slow on ARM and on Zen 2.
One loop for the three passes of the string cache took 47 ns with a branch for a miss, as before, and 52 without one.

## Columns that no query reads

The aim was to skip them. But a record is rejected if any of its columns is invalid, and checking a number is most of converting it: accumulating the digits was 9% of the decoder's samples on 100 JSON columns.
Skipping would also lose the values of buffered rows, which a new query may need. Keeping the raw records takes three times the memory of their columns, and fetching them again would stall the step of the plan change.

So numbers are always converted, and only the costly part is deferred: the strings of an unread column are copied without a lookup once it has 512 values or long ones. They
are interned when a step first reads them. Lookups had been 22% of the decoder's samples, because 25 caches do not fit the L2 cache.

The profile showed two other causes, neither of which was about unread columns:

- **A row counted by the size of its record.** That rule bounds the copies that queries make of long strings. A record of 2.6 KB, nearly all names and numbers, weighed 161 rows, so a step had 800 of them.
  A row now counts by its columns and by a bound on its strings.
- **Doubles with 17 digits** were copied to a `char[]` and parsed again by a library. `DecimalDoubles` rounds the parsed digits with one multiplication, and leaves one value in 500 to the library.

One million records of 100 columns, with all processes on three cores of a shared VM, one run each. These are µs of the worker's CPU time per record, which include compilation and the creation of each query.

| query, in this order | eecf6710 | 6a77fe30 |
| --- | --- | --- |
| three columns, in a cold worker | 20.2 | 19.0 |
| all columns | 16.8 | 15.0 |
| three columns again | 12.9 | 7.7 |

The changes were not timed apart. Of the later two runs' samples, decoding is 28%, the JIT compiler 25%, and fetching and decompressing 20%.

## Idle streams

Fifty idle streams used 1.3 to 1.5 cores of their worker. I had suspected polling, but three quarters of the samples were the warm-up, which ran each of the 50 plans for its full 3 million rows, one after another.
A plan's time now falls with the square of its share of the warmed queries.

The rest was 100 readers that each fetched 20 times a second. A fetch now waits for an eighth of the time since the last record, up to 500 ms, and returns at once when one arrives. A reader with several brokers
waits for all of them, so each gets at most half of that: the first record after 4 s of silence may be 250 ms late.

With both changes the worker used 0.21 cores, and the broker 0.17 instead of 0.43, in one run each.
