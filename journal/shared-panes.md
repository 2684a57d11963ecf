# Windows with distinct filters

## Problem

A mix has about 170 window queries, which need 110 to 120 panes and about 150 merges. Each pane copied its rows and looked up
their keys, and a `DECIMAL(19, 9)` took a slow path even though its values fit a word. Half of a profile of the window
queries of mix 6 was below `PaneTable.addBatch`. The budget for all window work is 500 ns per event.

**The budget is probably met for mix 2 and missed for mixes 3 and 4, and none is within twice its roofline.**

## Method

`bench-graph --no-statistics --tasks 1 --rate 250000 --warm-up-seconds 22 --seconds 40` stands for one task of eight at
2,000,000 events/s, and includes the end of a minute. The workload is a mix's window queries with an eighth of its keys, and four
`LAG` queries that keep the exchanges of its `OVER` queries. No key is split. All 18 variants ran at once on a 32-core AMD
EPYC VM with AVX2, three times. *Before* is nearly the same tree with the window code and `WindowPlanner` of f9d8e9eb, so it
already has [masks](masks-and-estimates.md). *After* has those of 8387a61a. The checksums of each workload's variants were equal.

## Result

The whole graph in ns per event, with its exchanges, masks and arguments, as the median and range. The sizes are those of one task.

| workload | `LAG` alone | before | after | longest step of a stage, ms | state, MB | checkpoint, MB |
| --- | --- | --- | --- | --- | --- | --- |
| mix 2: doubles | 246 | 1,380 (1,284-1,521) | 1,106 (1,044-1,145) | 76 -> 58 | 30 -> 27 | 5 -> 5 |
| mix 3: 500,000 keys | 393 | 2,125 (2,088-2,327) | 1,572 (1,560-1,800) | 340 -> 302 | 710 -> 517 | 41 -> 40 |
| mix 4: 128 bits | 293 | 2,818 (2,781-2,901) | 1,598 (1,579-1,709) | 405 -> 136 | 239 -> 153 | 24 -> 24 |
| mix 6: NULL prices | 249 | 1,858 (1,699-1,968) | 1,195 (1,165-1,386) | 143 -> 88 | 81 -> 52 | 5 -> 5 |
| windows of `standard.sql`, one `LAG` | | 392 (380-400) | 365 (343-367) | 45 -> 48 | 27 -> 29 | 3 -> 3 |

In profiles on a loaded machine, the window package had 39% of mix 2, 52% of mix 3 and 49% of mix 4; the first two were taken before the
last changes. That suggests about 430, 820 and 780 ns. Of that in mix 4, the generated loops take 41%, finding groups 11%, prefetching
them 9%, adding to `COUNT(DISTINCT)` 9%, emitting partials 9%, listing a mask's rows 5% and checkpoints 4%.

## Each change

| change | commit | what it gains by itself |
| --- | --- | --- |
| Panes read the unfiltered batch, and share its key IDs | 3cf61502 | mix 2: 1,862 -> 1,694 ns (short runs) |
| A decimal that may be wide has one word until a value is; wide sums and merges of groups are in the generated loops | 3cf61502 | not timed alone; mix 4 gained about 550 ns more than mixes 3 and 6 |
| A `HOP` with at most six overlapping windows merges its panes directly | 3cf61502 | mix 3: state 952 -> 872 MB, time within the noise (short runs) |
| Results are computed only for the groups that pass `HAVING` | 3cf61502 | not timed alone |
| `RankFilter` precedes the exchange of a Top-N | ceb15a4e | mix 3: the last stage 227 -> 35 ns (short runs) |
| A run of one group is looked up once and reduced in local variables | 77b5b48a, 8387a61a | mix 6: 1,288 -> 1,195; mix 2: 1,133 -> 1,106, within the noise |
| Two-phase panes follow the exchange with the most filters | f94f5593 | the first stage falls by 100 to 300 ns and the second rises; the total is within the noise (short runs) |
| No finer pane is reused if that adds an exchange | f94f5593 | a stricter rule, in mix 3: the last stage 35 -> 5 ns, state 872 -> 807 MB (short runs) |
| Groups stay in the order of their creation, without a direct range | 0ac68d65 | mix 3: listing and releasing 10% -> under 4% of the window samples |
| The low IDs of `COUNT(DISTINCT)` are in one array of bitmaps | 5baf544c | mix 4: 19% -> 9% of the window samples |
| Snapshot strings are copied as three words; a batch is divided once at a pane boundary | f2739046, 6a26f2df | not timed alone |

*Short runs* are medians of three with two tasks, a quarter of the keys and 5 + 5 s, which differed by up to 35%. The rule for locations
stays although it gained nothing there, because in a whole mix the `OVER` queries have already evaluated most predicates at that exchange. That case
was not timed.

## Sharing by predicate signature loses

66439840 gives the two-phase aggregations with equal keys and joins one pane, which has their conjuncts as further keys. Each query
filters and combines that pane's groups. 5f83f6e2 removes it.

| mix 6 | ns per event |
| --- | --- |
| a pane per filter | 1,195 (1,165-1,386) |
| at most 4 conjuncts per pane | 1,426 (1,347-1,574) |
| at most 8 | 1,412 (1,402-1,557) |

It lost in each run. A filter selects under half of the rows, so eight conjuncts replace only about three updates. The shared pane sees
every row, computes the calls of all its queries, and needs a lookup that no other pane shares. Deriving the signature from the masks, instead
of from BOOLEAN columns, would save only part of that lookup. Since it never won, the planner does not price it. Filters on a pane's keys, or on columns joined
to them, still follow one shared pane.

## The Vector API

A separate program, which is not in the repository, updated two sums and a count for 16 filters over 16,384 rows and 60 groups. It has no NULLs and no
overflow checks. The times are the best of 4,000 batches, in each of three runs, with four lanes.

| loop | ns per selected row |
| --- | --- |
| scalar, any order | 2.69-2.72 |
| scalar, runs of 256 rows | 1.63-1.65 |
| a lane per filter, any order, with the signatures given | 1.06-1.27 |
| a lane per row, runs of 256 rows | 0.54-0.85 |

So it wins by 2 to 3 times, and **is the next thing to build**. The engine does not use it, because every summand must first be split into limbs that
cannot overflow, and the module is still incubating. It applies to the sums, so it would save at most a quarter of the window time.

## Roofline

The counts are **estimates** from the generator's distributions. A watchlist selects almost nothing, so about 35 rows per event reach a pane.

| ns per event | up to 10,000 keys | 50,000 keys | 500,000 keys |
| --- | --- | --- | --- |
| 35 updates at 3.5 ns: the mean of the scalar loops above, for five words instead of three | 120 | 120 | 120 |
| key IDs of 8 groupings at 2 ns | 15 | 15 | 15 |
| 1, 2 and 5 cache lines from memory at 10 ns | 10 | 20 | 50 |
| 0.5, 1.5 and 4 groups emitted, merged or written, at 20 ns | 10 | 30 | 80 |
| **limit** | **155** | **185** | **265** |

The windows are three to four times above it. A row outside a run passes four loops: listing, finding its group, prefetching and updating. The loops
also check bounds and overflows, and a 128-bit or exact double sum takes about a dozen operations.

## Wrong guesses and failures

- The first loop over runs copied the group to a small array with constant indexes, for C2 to replace by registers. An allocation profile showed that it
  never did, although every call was inlined. That may also be why [the same attempt](window-speed.md) lost before. Updates now return their words.
- I expected `COUNT(DISTINCT)` by a coarse key to be cheaper from rows than from a pane by instrument. The window share of mix 4 was 49% and 50%. Not committed.
- Filtering on joined columns before a new pane instead of after it made no measurable difference in mix 3. Not committed.
- The first comparison ran 5 JVMs for one commit and 17 for the other, and unchanged code took about 30% longer in the second.

Rejected by estimate, and not built:

| design | reason |
| --- | --- |
| The unfiltered total minus the excluded rows | It saves about 12 updates per event, and the totals of five groupings cost as many. |
| Doubles converted once to 128-bit fixed point | Relative to the masks, the loops of mix 2 cost no more than those of mix 4, which add 128 bits. It pays only with vectors. |
| Rows added directly to a pane's only merge | Under a tenth of the window time of mix 3, and eviction and split keys rely on the two operators. |
| A second, longer pane for long windows | A cut flushes it every 5 s, so it saves about as much as its rows cost. |
