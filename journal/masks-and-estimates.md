# Masks instead of copies, and estimates instead of exact quotients

## Problem

In a mix, about 200 distinct filters follow a few exchanges. Each filter had its own scope: it evaluated its whole predicate,
copied the rows that passed, looked them up in the reference table, and computed `price * volume` again. Ten kinds of condition
make up all those filters, so nearly all of that work was repeated. An alert such as `price > SUM(a) / SUM(b) * 1.01` also
divided two 128-bit decimals exactly for every row, although it emits one row in a thousand.

## Filters

A chain of filters and joins is now a bit mask over the batch of the operator above it, its origin.

| option | outcome |
| --- | --- |
| One mask per distinct conjunct, and an AND per filter | Chosen. A filter costs one word operation per 64 rows. |
| One signature word per row, passed to the operators | Not built. A mix has more than 64 conjuncts, and an operator wants its own rows, which is the transposed form. |
| A signature per row inside a group of predicates, then transposed | Chosen for predicates of one string column, and for five or more thresholds on one expression, which share one binary search. |

At first a predicate that can fail was not split, because `FALSE AND error` is `FALSE`. But every product of doubles can fail, and in mix 5
those conjunctions took 5.4% of the operators' time. They now use their operands' masks, unless an operand has an error in the batch.
An error counts only where the parent's mask has the row.

My first plan evaluated every expression on the whole batch. That would make a costly function behind a watchlist hundreds of times
dearer. So a column counts the rows that its consumers ask for. Above a quarter of the batch, in this batch or the previous one,
it is computed whole, once. Below that, each request is computed from its own rows. The same mechanism builds only the rows
that an alert emits.

An inner join does not mark the rows without a match. They keep the values of table row 0, which no consumer selects, so the
joined columns stay on the paths without NULLs.

## Inequalities

| option | outcome |
| --- | --- |
| Multiply the other side by the divisor | Not built. The quotient is rounded before the comparison, and the product can exceed 128 bits. |
| One error bound per batch | Not built. A division needs the smallest divisor of the batch, and volumes from 1 to 6,000,000 make that bound useless. |
| An interval per row, in a generated loop | Not built. It adds a compilation per shape, and the start-up already suffers from those. |
| An interval per row, in fixed loops over 512 rows | Chosen. Seven loops without branches cover every shape. |

A row whose interval contains the threshold, a zero divisor or an overflow is computed exactly, so results do not change.

## Measurements

`scripts/measure-operators` with two tasks at 500,000 events/s, 2 s of warm-up and 2 s measured, so compilation is still under
way. The cells are ns per event in three alternating runs on a shared 32-core Zen 3 machine. The frames and windows were unchanged.

| workload | 8f81eaf | masks and estimates (74ffef36) |
| --- | --- | --- |
| mix 1 | 15,247; 15,529; 15,817 | 10,369; 10,832; 13,155 |
| mix 2 | 9,077; 9,446; 8,299 | 7,677; 7,442; 8,902 |
| mix 3 | 13,690; 15,816; 16,437 | 11,633; 12,661; 14,351 |
| mix 4 | 13,856; 17,048; 17,892 | 11,727; 13,503; 14,429 |
| mix 5 | 8,222; 8,326; 6,890 | 6,044; 6,409; 7,905 |
| mix 6 | 11,692; 12,252; 13,122 | 7,930; 9,474; 11,368 |
| `standard.sql` | 1,090; 1,194; 1,010 | 922; 1,112; 1,302 |

The medians of the mixes fell by 15 to 30%. I did not time the two changes apart. I had expected more: most of the time was inside
the frames and windows, which still read copies.

`standard.sql` has few distinct filters and gains nothing. In its profile, packing conditions into bits and transposing signatures took 3% of
the operators' time that lists of rows had not needed. Both now skip 64 equal rows with one comparison.
