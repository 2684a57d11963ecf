# Decimal types above 38 digits

## Problem

Flink's rule cuts a type of more than 38 digits by lowering its scale to 6, and in `CASE` or `COALESCE` to 0. Every
`SUM` and `AVG` has 38 digits, so nearly every expression over an aggregate was cut. `0.000041 * 0.005` was 0, and on
prices near 0.0001, 84 of 300 ordinary queries gave wrong alerts.

No check noticed. The reference executes the engine's typed plan, so it rounds in the same way. The comparison with
DuckDB did find the `CASE` variant, but we took it for a dialect difference and hid it behind a cast in the grammar.

## Options

| option | consequence |
| --- | --- |
| keep Flink's rule and document it | silent wrong values; this was the released state |
| arbitrary precision | no fixed-width vectors, and an allocation per row |
| keep the whole scale, as DuckDB does | three factors of scale 12 leave 2 integer digits, and a fourth has no type |
| **keep the scale of sums, and 18 digits of products and quotients** | 20 integer digits remain; an overflow leaves an error record |

## What the new rule broke

Two places assumed that the common type of two types holds every value of both.

- A join converted its key whenever the common type was the key column's. `DECIMAL(38, 0)` to `(38, 8)` now passes that
  test, and would overflow where it should not match. The key is now NULL unless the column's type represents it exactly,
  which also admits the pairs of types that used to be refused.
- `LEAST(price, supply)` cast both operands first, so a large `supply` removed the row although it was not selected. We
  did not foresee this; the new comparison with DuckDB found it on its first run. Only the selected operand is converted now.

## Test

`DecimalRangeTest` runs the operators on the pairs of five decimal types, with values whose digit counts are uniform from
1 to the precision. DuckDB computes the exact value without our result type: quotients from integers, and comparisons on
(integer part, fraction), because its own comparison casts both sides to one type. Products and quotients are compared
where the scales add up to at most 18; beyond that only the derived types are tested.
