# CPU time of the operator graph

## Problem

`standard.sql` leaves about 400 ns per event for the operators, apart from encoding results. Each had been timed only
alone. Together they took about 950 ns, and now take about 700. **The budget is not met.**

## Method

`bullpen bench-graph` runs the planned graphs of all tasks in one thread on generated trades, and reports
thread CPU time including Avro encoding. Its checksum of all results was the same before and after every change below.

Both machines, AMD EPYC VMs with 8 and 32 cores, were overloaded by other work. One build took between 1,080 and 1,578 ns
in different processes. Neither dividing by the generator's time nor rotating processes over the cores removed that
noise. What worked was loading three builds into one JVM and letting them take turns step by step on one core.

## Each change by itself

One quarter of the job: `--tasks 1 --rate 500000 --symbols 10000 --warm-up-seconds 25 --seconds 15`, on the 32-core VM.
Each pair is from one JVM, in ns per event. Do not compare across pairs, and treat 2% as noise.

| change | commit | before -> after |
| --- | --- | --- |
| Keys of several small string columns index an array by their codes; code translation has no call in its loop | 698f1ea | 1,081 -> 1,003 |
| ROWS frames summed by run, division in doubles, 32-bit ring entries (state 217 -> 158 MB) | c1ee102 | 1,003 -> 910 |
| A row is encoded once for all filters that select it | 3fea1ec | 764 -> 728 |
| Filters and expressions borrow vectors from a pool | 431cfff | 728 -> 724 |
| Long runs of one group accumulate in registers; a plain loop for snapshot varints | 8620aff | 728 -> 712 |
| Sparse selections skip blocks, both ends of a run are prefetched, partitioned outputs share records (not timed apart) | 29d9aab to 35b9384 | 712 -> 689 |
| Predicates, joins, panes and frames use the pool too | 856e395 | 829 -> 824 |
| Snapshots omit the positions of FIRST_VALUE and LAST_VALUE (checkpoint time only) | 4c451ce | 32 -> 28 |
| Batches of 16,384 rows in place of 4,096 (the third pair includes the previous change) | 24babac | 824 -> 774, 698 -> 692, 671 -> 642 |

Batches of 65,536 rows gained nothing more (642 -> 636).

## The whole job

`--warm-up-seconds 10 --seconds 10` with four tasks, one run each on the 8-core VM. The stages come from profiles that
include the warm-up, so they add up to more than the total. A column's gather counts for the stage that first reads it.
The limits are calculated from estimated counts, at 10 ns per cache line from memory and 0.6 ns per value moved.

| ns per event | 019b479 | 24babac | limit | counts behind the limit, per event |
| --- | --- | --- | --- | --- |
| exchange and merge | 81 | 80 | 28 | see `exchange.md` |
| filters and joins | 149 | 103 | 24 | 40 values |
| OVER | 323 | 235 | 43 | 2.1 lines, 36 values |
| panes | 315 | 220 | 74 | 2.4 lines, 84 values |
| window merges | 46 | 48 | 24 | 2.4 lines |
| checkpoints | 40 | 32 | 7 | 0.5 lines, 4 values |
| encoding results | 221 | 165 | 23 | 1.5 lines, 14 values |
| **total after warm-up** | **1,168** | **841** | 223 | |
| MB per checkpoint | 77 | 49 | | |
| MB of live heap | 1,157 | 989 | | |

## Wide workloads

Single quarter-size runs of 24babac in processes of their own, so they are rough.

| case | ns per event | results per event | live MB per task |
| --- | --- | --- | --- |
| `firehose.sql` | 9,355, half of it encoding | 75.9 | 1,033 |
| 250,000 keys per task | 2,808 | 4.1 | 1,927 |
| frames 25 times as long, up to 5,000 rows, most not yet full | 1,313 | 7.5 | 687 |
| 300 different filters on `quantity` | 4,852 | 2.3 | 955 |

With `--start-times 20`, 019b479 took 1,663 against 1,530 with one start, and 856e395 took 1,120 against 979. Calls with
different starts share frames and encoded rows only in batches in which no key's frame reaches before the later start.
Rare keys prevent that for minutes, and these runs ended 40 s after the start.

## Wrong guesses

- I calculated 4.5 MB of scratch vectors per batch and expected 70 ns or more from pooling them. It gained 1%. The pool
  stays because with the larger batches it saves 2% (707 -> 692), and because every pane table would otherwise hold two
  arrays of the batch capacity.
- Smaller batches looked 26% faster in two separate processes, but so did a stage that had not changed. Larger ones won,
  probably because each batch visits hundreds of operator objects that have left the cache.
- Packing 64 conditions into a bit mask raised selection from 18 to over 30 ns in the profiles. 29d9aab removed it.
- The first test for start times asked whether a ring held any hidden row. A 200-row ring then made every 50-row frame
  compare starts per key, 156 ns per event. d95b52c compares the visible count with the frame instead.
- I expected shared encoding to save 90 ns. The watchlists are only 1.2 rows per event, and copying is not free.

## What remains

The profile is flat: no method exceeds 6% within its stage. Most of the time follows the number of distinct keys per
filter and step, not the number of rows.

- Longer steps reduce that number: 744 with 250 ms against 979 with 100 ms, in one pair of separate processes.
- Every key table still copies its strings. With 250,000 keys per task, interning them and reading the cold copies is
  about 400 ns per event. Adopting the input's dictionary would stop working at the first plan change or restore, and a
  dictionary per task needs a rule for freeing strings. Neither was built.
- A step that closes all windows takes three to four times the mean, as before. A TUMBLE window of one pane could bypass
  the merge's state.
- A bar's group had 15 words, of which four were flags and four were positions. [It now has 8](window-speed.md).
- Copying ring entries in contiguous slices was written but not kept, because its measurement did not finish.
