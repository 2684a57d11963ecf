# Views, functions and queries that read a query

## Problem

Analysts repeated a bar query inside every query that built on it. A reader must get the rows of the same SQL as a subquery, and no
change to a definition may alter a running query unnoticed.

## Options

| question | option | consequence |
| --- | --- | --- |
| reading a query | consume its result topic | a second commit in the latency, and a topic has neither watermarks nor an order among keys |
| | **expand its SQL** | the plan equals that of the subquery, so sharing, checkpoints and the reference need no change |
| what is stored | a bound plan | its generated column names collide when it is used twice, and it has lost the event time and window columns |
| | **text** | bound again at each use |
| dependencies | a list of names in each entry | a new stored field, and every replacement of a used view is refused |
| | **bind each dependent with and without the change** | nothing stored; a harmless change passes, and a `WITH` name that hides a view counts correctly |

Only definitions whose text has the name as a word are bound, and then those that mention these.

## A wrong first design

A view should keep its columns when its stream gains one. We first stored the names that its `SELECT` produced, and picked those at each use.
But `SELECT *, LOWER(s)` renames `expr_2` to `expr_3` after `ADD COLUMN`, and in `SELECT *, x AS size` a new column `size` takes the name, which
would be a wrong result. A view now stores how many columns of each stream it sees, which also keeps its names from becoming ambiguous.

A query has no such record, so its `*` grows for later readers, exactly as in a subquery.
