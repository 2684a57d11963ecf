# Sliding windows with constant work per slide

## Problem

Two operators did work in proportion to a whole `HOP` window in one slide.

- **Aggregates.** Two stacks need six merges per result on average, but compute the suffixes of all panes when the first one expires. With 900 panes
  that doubled 1.45 GB of state in one step, a quarter of an hour after the query's creation. The worker began to page, and committed nothing more.
- **Top rows.** Each slide sorted and copied every stored row, and then sorted each key's rows again. With 60 slides that cost 6,900 ns per event.

## Aggregates

n is the number of panes in a window. Memory is in groups per key that has a row in every pane, beyond the n groups of the panes.

| option | merges in the worst slide | further memory | outcome |
| --- | --- | --- | --- |
| two stacks | 2n | n, all at once | replaced |
| DABA, with suffixes in the panes' own groups | constant | constant | Not built. Panes would change in every slide, so each delta would hold the whole window, and a page could never be immutable. |
| two halves: the next half's suffixes grow as the current ones expire | constant | n / 2 | Not built. The stress case would still come close to paging. |
| subtract the expired pane | constant | constant | Only for value sets, as before. `MIN`, `MAX`, `FIRST_VALUE` and `LAST_VALUE` have no inverse. |
| blocks of sqrt(n) panes | constant | about 2 sqrt(n) | **Chosen** (c432c63d). |

A window is the suffix of the block that is leaving, plus one running aggregate of all later panes. Each slide prepares one suffix of the next block, and adds two
block totals to the next running aggregate. Correctness does not depend on that pace: whatever is missing after a gap or a restore is computed when it is needed.

A key that occurs in only one pane has up to four groups instead of three: its pane's, its block's, and two running ones. They appear gradually.

A delta also listed every group of every pane to find the changed ones. It now skips the panes that were not touched.

## Top rows

| option | outcome |
| --- | --- |
| Keep the compaction in every slide, but discard dominated rows | Not built. It gains nothing if the order follows time, as in "the first three trades". |
| An array per key, with binary search | Not built. It needs an object per key, and most `TUMBLE` keys have one row. |
| A linked list per key in two flat arrays, merged from its worst row | **Chosen** (85285937). Each row that an insertion passes gains a dominator, and leaves at `limit`, so the work is amortized. |

One algorithm now serves `TUMBLE`, `CUMULATE` and `HOP`. `DENSE_RANK` counts only the dominators of a single pane, because those of different panes may be equal.

## Measurements

`bench-graph --symbols 40000 --rate 200000 --tasks 2 --warm-up-seconds 55 --seconds 15`, one run each, on one core of a shared Emerald Rapids VM. The builds are
27f97d28 and 139c8ebc, which also has a new exchange. All checksums were equal.

| query | ns per event | longest step of the operator's stage, ms | state, MB |
| --- | --- | --- | --- |
| `SUM`, `HOP` of 60 slides | 112 -> 69 | 79 -> 7 | 82 -> 68 |
| `SUM`, `HOP` of 600 slides | 242 -> 212 | 140 -> 5 | 303 -> 208 |
| top 3 per symbol by quantity, `HOP` of 60 slides | 6,908 -> 1,087 | 1,342 -> 151 | 701 -> 138 |
| the same, `TUMBLE` | 686 -> 415 | 48 -> 22 | 19 -> 17 |
| the same, `CUMULATE` | 355 -> 299 | 70 -> 36 | 34 -> 39 |
| top 3 by time, `HOP` of 60 slides, in which no row is dominated | not run -> 1,312 | 504 | 773 |

The window of 900 panes ran in a local cluster at dc5fbdb7: 40,000 symbols, 40,000 events/s, two threads and a 9 GB heap, in one run. The state went from 1,474 to
1,476 MB when the first pane expired, and nothing was paged. In the next 70 s the median delay was 0.66 s, and the highest 1.68 s, during a full checkpoint.
That query has no results, so the tests check them.

## What remains

- The array of groups still grows by copying, by half of its size, and a compaction of top rows copies all live rows once they have doubled. Pages end both.
- A restore, and the rare replacement of the shared key table, rebuild the derived state in one step: 2n merges per key, but no further memory.
- A `HOP` over percentiles adds and removes each value in a large tree, at up to 3,000 ns.
