# Windows in a time zone

## Problem

The New York open is 14:30 UTC in winter and 13:30 in summer, so no fixed offset resets a session VWAP correctly all year.

## Syntax

Flink takes the zone from a session setting. A standing query must not depend on the session that created it, and one query may
need two markets, so the zone is an argument.

## What a bound is

| rule | outcome |
| --- | --- |
| The first instant at which the wall clock reaches the bound | In autumn, one "minute" bar lasts 61 minutes, and output pauses for an hour. |
| Every instant at which the clock shows the bound | A day that starts at 01:30 is followed by a "day" of one hour. |
| Elapsed time since the start of the local day | Four-hour bars leave the wall clock for the rest of that day. |
| Both occurrences if the period is at most the repeated time, and otherwise the first | Chosen. Short windows keep their length, and long ones follow the clock. |

Under this rule each bound of a size is also a bound of every step that divides it, which `CUMULATE` needs.

## Implementation

The assemblers work on consecutive pane indexes, and snapshots store those. So only the mapping between times and indexes changed.
It is a list of runs of evenly spaced bounds. A period that divides every shift of its zone has one run, as UTC has.

Panes before the merge stay aligned to the epoch, with the greatest common divisor of all bounds as their length. So they are still shared
with other windows, and rows never meet the zone's rules. With the whole history of a zone that divisor would be tiny: New York was
4:56:02 behind UTC until 1883, which gives 2 s. The rules therefore apply from 1970, and daily windows from 09:30 have panes of 30 minutes.

The reference asks `java.time` about each bound instead. The two are compared around clock changes of every zone, and DuckDB derives the
bounds from its own zone data.

## What went wrong

The first version left the zone out of a window's digest. Two queries that differed only in the zone then shared one operator, and one of
them got the other's bounds. Six seeds of the random comparison had passed, and seed 143 showed it. A test now runs such a pair.

`verify` ran out of a 900 MB heap on 370,000 trades. The first guess, the keys of two deduplications in the same run, was wrong. The reference
added each row to every remaining window of the session VWAP's day: about 1,000 windows for each of 31,000 symbols. Open windows with one start now
share their groups.

## Limit

The rules come from the JDK and are not stored. Nodes with different releases could disagree about a zone whose rules have just changed.
