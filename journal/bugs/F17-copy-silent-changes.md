# F17: COPY drops blank rows, and stores escapes undecoded

- State: fixed
- Test: `ReferenceStatementsTest.reloadsBlankValuesAndValuesThatResembleMarkers`
- Found by: the independent test of clients

`COPY TO` and then `COPY FROM` of the keys `'@'`, `'F'`, `' '` and `''` loaded two rows, without an error. `\v`, `\x41` and `\303\251` were stored as written.

The parser decided from the decoded fields whether a line was blank, so it could not tell a quoted or escaped value from padding. The text format
came from Commons CSV, which lacks those escapes.

`TextRecords` now reads the text format. A line is padding only if `COPY TO` cannot write a row that way. A CSV line of unquoted spaces, which
PostgreSQL writes for `' '`, is an error if the only column is a `VARCHAR`, because spaces around a value are removed.

The same mistakes were in three more places, each with a test: the value `\.` was taken for psql's end marker, a row of `\N` was dropped instead of
refused, and CSV with `ESCAPE '\'` turned `C:\new` into two lines.

Cost: an unknown escape such as `\d` now loses its backslash, as in PostgreSQL. The script passes.
