# N101: A new `'earliest'` query fails if its first records expire before it reads them

- State: not a bug
- Test: `ExpiryDuringCreationTest.failsOnlyTheNewQueryIfItsFirstRecordsExpire`
- Found by: an independent test

`CREATE QUERY` records its start offsets, which `DESCRIBE` shows and `verify` reads from. Moving them afterwards would silently omit records that the statement included.
The query fails with the missing offset before any result, and the others continue. Creating it again starts at the offsets that are retained then.
