# Expression evaluation

## Problem

In `workloads/standard.sql` an event meets about 16 distinct filters, 50 `symbol IN (...)` filters and 20 alert
comparisons such as `price < moving_average * 0.997454`. The whole event has about 750 ns, so a filter may cost about
1 ns per row. Any row may also hold a NULL, an error or a 128-bit decimal.

## Measurements

Nanoseconds of thread CPU time per row and filter, from the input columns to the selected row indexes. Each figure is
the median over 0.6 s of passes over 16 batches of 4,096 rows, grouped by symbol, with 40,000 symbols of log-uniform
rank. All five workloads ran in one JVM (JDK 25, AMD EPYC with AVX-512), so call sites were as polymorphic as in a worker.
The machine was shared and each variant ran once, so the figures are rough: an earlier run of variant B gave 1.34, 0.92,
1.61, 0.07 and 2.99.

| variant | 16 x `quantity >= c` | 8 x `venue = c` | 99 x `quantity > c AND venue <> c` | 50 x `symbol IN` 500 values | 20 alerts |
| --- | --- | --- | --- | --- | --- |
| share of rows selected | 54% | 12.5% | 83% | 1.5% | 0.6% |
| A. general kernels; string predicates once per distinct value | 10.16 | 1.09 | 7.47 | 1.11 | 24.77 |
| B. A with generated loops and predicate groups | 0.89 | 0.49 | 1.01 | 0.07 | 2.58 |
| C. B without the division in comparisons | 0.79 | 0.44 | 1.20 | 0.07 | 0.91 |
| D. C without counting before selecting (chosen) | 0.48 | 0.48 | 0.65 | 0.07 | 0.54 |

The two changes in B affect different columns: predicate groups the second and fourth, generated loops the others.

## Decisions

**Overflow is excluded per batch.** The alternatives, which were not measured, were `Math.multiplyExact`, which
deoptimizes shared code whenever one query overflows, and a `multiplyHigh` test, which doubles the multiplications. Instead one
pass per column finds a bound of its magnitudes, all expressions of the scope share it, and interval arithmetic proves
that the batch cannot overflow. The loop then has no check at all. The cost is that one huge value sends its whole batch
to the general kernels, at the speed of variant A.

**Loops are generated with the JDK's class-file API.** Every operation is a static method of two longs, so the generator
is a stack machine of about 100 lines, and there is no source text into which user input could leak. Janino was not
needed. Literals are parameters, so queries that differ only in them share a class and its JIT compilation.

**A comparison with a rounded value multiplies.** `DECIMAL(38, 6) * DECIMAL(6, 6)` is rounded to scale 6, so each alert
divided by 10^6. `floor(x / d) < y` is the same as `x < y * d`, which cut the alert from 2.58 to 0.91 ns.

**Predicates of one string column share a pass.** Even with one table lookup per row, 50 filters cost 55 ns per event. A bit mask per
distinct value fills all 50 selections in one pass of 3.5 ns. The threshold of four predicates is an estimate.

## Wrong guess

Selection first summed the conditions, to skip the index loop when no row or every row passes. The sum was expected
to vectorize and be almost free. It cost 0.3 to 0.5 ns per row, more than the branch-free loop that it was meant to avoid,
and at 0.6% selectivity a batch is almost never empty. It is in commit 04cca6b, and commit d2e24af removed it.

## Not optimized

Division by a column, `CASE`, `AND` and `OR` over NULLs, and comparisons of two string columns use the general kernels.
String functions of several columns, `ROUND` of a DOUBLE, and `FLOOR` and `CEIL` of a DECIMAL also allocate per row.
