# L8: Other omitted imports, map entry indexes and arrays of empty items

- State: fixed
- Test: `AvroInputTest.readsArraysOfItemsWithoutBytes`
- Found by: reading the code, after F22

- `google.protobuf.Duration` and `google.type.Decimal` were read as NULLs, and an enum such as `google.type.DayOfWeek` as the text of its number.
  The fix of [F22](F22-protobuf-standard-imports.md) covers all files of both directories.
- A message index counts the nested types of the descriptor that the registry returns, including the entry types of maps. If a producer counted
  otherwise, the index could select an entry type, whose columns were all NULL. That now rejects the record
  (`ProtobufInputTest.rejectsMessageIndexOfAMapEntry`). A wrong index that selects another message cannot be detected from the record.
- An Avro block's count was checked against the remaining bytes, which rejected valid arrays of nulls or empty records. For such items the cursor
  now visits only as many as its caller needs, so a huge count still costs nothing.
