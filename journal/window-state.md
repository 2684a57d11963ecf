# The state of window aggregates

`standard.sql` makes about 4.6 pane updates per event, each of seven accumulators. The budget for all window work was
60 ns per event, or about 10 ns per update. **It is not met on the machine measured here.**

## Layout

- The words of a group are adjacent (15 for these calls), so a rare key costs about three cache lines. An array per
  accumulator would cost seven or more. That alternative was rejected by this count and not built.
- All panes of an operator allocate groups from one pool, so a batch that spans panes needs no splitting.
- A pane indexes low key IDs by array and the rest by hash map. An array alone would cost 160 KB per pane for 40,000
  keys, and a step over a sparse log can hold thousands of panes.
- Partials are ordinary columns. Writing and adding them is the only way in which state moves: through exchanges,
  between groups, and into snapshots.

## Update loop

`WindowBenchmark`, thread CPU per update, 500,000 events/s in 50 ms steps over 16 filters. *Grouped* has 10,000 keys
sorted within a step, as after an exchange; *scattered* has 40,000 keys in random order, as at a reader. Single runs on
a shared 8-core AMD EPYC whose load average rose from 2 to 16, so compare only the pairs within a cell, which were taken
at the same time or back to back.

| change | grouped, ns | scattered, ns | kept |
| --- | --- | --- | --- |
| first version, one pass per accumulator (200db67) | 39 to 41 | 80 to 101 | no |
| one generated loop for all accumulators, with only 100 keys | 17.8 -> 10.7 | 20.5 -> 12.1 | yes |
| load the groups' cache lines in a pass before that loop | 28.1 -> 28.9 | 75.4 -> 67.6 | yes |
| branch-free FIRST_VALUE and LAST_VALUE | 28.9 -> 43.3 | 67.6 -> 70.0 | no |
| MIN and MAX start from their identity instead of testing a flag | 26.3 -> 20.3 | 69.9 -> 66.9 | yes |
| look up all groups before creating the missing ones | 20.3 -> 21.8 | 66.9 -> 59.0 | yes |

The kept changes are in 97e6bb4. The prefetch pass also took a grouped partial from 105 to 84 ns.

Wrong guesses:

- I estimated 1.2 ns per accumulator pass, and so saw no need for generated code. With everything in cache the seven
  passes and two lookups took 18 ns.
- I suspected that speculative store bypass was disabled. A loop of random increments in cache ran at 0.8 ns, so it is
  not. The same loop over 240 MB took 10 ns per access even with independent misses, and that is the real limit.
- I expected mispredictions to dominate FIRST_VALUE. The branch-free form stores three words for every row, and with
  100 keys it doubled the whole update, from 11 to 23 ns.
- Transparent huge pages gave 72 ns against 80 to 101 in one run, and 83 against 80 in another: no clear gain.

An update now costs 11 ns in cache, 22 ns grouped and 59 ns scattered, which is 100 and 270 ns per event. Emitting and
merging a partial costs 67 to 94 ns, a TUMBLE result 25 ns, and a byte of a delta 3 to 5 ns. What remains above 11 ns is
mostly cache misses, about five per distinct key, filter and step. The next gains are therefore fewer of those:
aggregating after an exchange by key, longer steps, and one key table for all filters of a task.

## HOP

Subtraction does not work for MIN, MAX, FIRST_VALUE and LAST_VALUE, and merging all panes per result grows with the
window. Two stacks need only the merge, six times per result: 403 ns with 3 panes per window and 362 ns with 18 (2,000
keys). Merging the panes directly would probably be cheaper below about six panes; that was not built.
`COUNT(DISTINCT)` is subtracted instead, because suffixes of sets need quadratic memory.

## Memory

A worker with two threads and a 900 MB heap ran out of memory on the 200 window queries of `standard.sql`. With 1,500 MB
it read all of 4 million preloaded trades. A heap dump then held 236 MB of groups, 116 MB in 404 key tables and about
240 MB of exchange buffers and dictionaries. Each key table copies its strings, so sharing one per task would save
memory as well as misses. The group pool keeps its peak size.
