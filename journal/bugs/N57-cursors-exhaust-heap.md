# N57: Cursors on a reference table or a wide query exhaust the coordinator's heap

- State: fixed
- Test: `ReadMemoryTest.keepsABatchWithinTheReservationOfItsReader`
- Found by: the independent test of clients

A `SELECT` of a reference table reserved nothing, and parsed the whole table into one batch, which its cursor retained. A subscription limited a batch by its encoded bytes, although boxed decimals are many
times larger. 19 or 60 such cursors ended a coordinator with 1 GiB.

Both now end a batch at 1 MiB of boxed rows. A reference table is parsed batch by batch, and reserves 128 bytes per row for its keys. A `SELECT` also reserves its last result batch, which
a long select list can enlarge. The text of a version that only an open cursor still holds, and the results of system tables, are in N117.

The script passes after the fix: the 43rd cursor on the table is refused with `54000`, and 100 subscriptions are read.
