# Evaluating a function's arguments once

## Problem

Functions and subquery columns are inlined. A Newton step reads its argument about ten times, so the third one exceeded 100,000 terms. The engine already evaluated equal
subexpressions once; the size of the tree was the limit.

## Options

| Option | Outcome |
| --- | --- |
| Share subtrees by identity, with cached hashes | Rejected. About 40 traversals, the stored form and the reference would each need a memo. |
| Never inline a function | Rejected. It changes the plans of stored queries, hides filters and keys from the planner, and does not cover common table expressions. |
| Name a repeated operand once its copies exceed 1,000 terms | Chosen: `RepeatedTerms` builds `APPLY(lambda, arguments)`. Ordinary plans are unchanged. |

The lambda is a leaf for every rewrite, and its body has only the calls above the repeated operand. With whole columns as its parameters, a grouping key such as `a + b` would have been torn apart.
Nullability and the possibility of failure follow from the body, so they equal those of the expansion.

## ERF

Replicas and the reference need equal bits on every platform. Commons Numbers calls `Math.exp`, which does not give them. Hipparchus does, at 350 ns per call on a loaded Emerald Rapids,
and was within 1e-13 of the C library at seven points from 1e-9 to 26. It returns 0 below about 1e-162. A table of Taylor coefficients should be ten times faster, but the reference would need a copy of it.
