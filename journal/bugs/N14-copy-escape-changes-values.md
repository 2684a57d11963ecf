# N14: COPY in CSV with a backslash as ESCAPE decodes control characters

- State: fixed
- Test: `ReferenceStatementsTest.appliesCsvEscapeOnlyToQuotedQuotesAndEscapes`
- Found by: an independent test of the clients and connectors

`C:\temp\new` was stored with a tab and a line feed, because Commons CSV decodes C's escapes in every field. Since the fix of [F17](F17-copy-silent-changes.md), `CsvRecords`
applies the escape itself, only within quotes and before a quote or itself. The script passes.
