# Syntax of other dialects

## Problem

Few words are reserved, so that `open`, `close` and `value` need no quotes, and `AS` is optional. Together they made
`a ANTI JOIN b USING (k)` an inner join with the alias `anti`. The same mechanism read `x ISNULL` as `x`, `1_000` as 1 and
`0x1F` as 0.

## Options

| option | consequence |
| --- | --- |
| require `AS` | needs no word list, but breaks `FROM trades t`, which the docs use |
| refuse an implicit alias that is never used | needs no list, but breaks `trades t JOIN symbols s USING (symbol)` |
| reserve the words | breaks columns named `last`, `final` or `hash` |
| **refuse a listed word only in the position of an implicit alias** | needs a list, and breaks almost nothing |

A listed word that the query also uses as a qualifier stays an alias: `trades lt JOIN ... ON lt.symbol = ...` is more
likely "left table" than QuestDB's `LT JOIN`. The list matters only for syntax of one word. A longer clause is a syntax
error anyway, which `ForeignSyntaxTest` checks on some forty forms.

## Where dialects disagree

We kept Flink's meaning where we already had it: `LOG(x)`, NULL in `CONCAT` and `GREATEST`, casts to integers that
truncate, and whole seconds from `EXTRACT`. Plain `DECIMAL` is the exception, because Flink's `(10, 0)` rounds every price
that a PostgreSQL user declares as `NUMERIC`. A negative literal start of `SUBSTRING` is refused, not redefined, since a
new kernel would change the output of stored queries during a replay.
