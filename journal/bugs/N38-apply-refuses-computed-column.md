# N38: After an upgrade, `apply` refuses an unchanged computed column

- State: fixed
- Test: `ApplyStatementTest.acceptsAColumnAsAnEarlierReleaseStoredIt`
- Found by: an independent test of the fixes

The corrections of `ILIKE`, `LOG` and `REGEXP_REPLACE` bind them to new expressions, and `TableDiff` required the stored ones to be equal. The catalog lacks a column's SQL,
so `StoredColumns` also accepts the earlier translation of each, at any depth. The column keeps its stored meaning (K12).

Cost: `apply` cannot tell an edit from `LOWER(s) LIKE` to `s ILIKE`, or from `LN(x) / LN(b)` to `LOG(b, x)`, from an upgrade. It reports no change instead of refusing it.
Not covered: a call with only constants, if it was folded to a value that the correction changes.
The script passes for all three functions.
