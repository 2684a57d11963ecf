# L12a: Large Parse messages and scripts end the coordinator

- State: fixed
- Test: `LargeMessageTest`, `ApplyStatementTest.refusesFilesThatDoNotFitInMemory`
- Found by: the independent test of security

One 30 MB Parse of placeholders, or 31 named ones, exhausted the heap. A 30 MB script of `select 1;` cost the coordinator its lease.

The limits counted statements and bytes of one message, but not the tokens of a script, what a connection retains, or the sum over connections.

`StatementMemory` now reserves an estimate from a third of the heap before each allocation: for a message when its header arrives, for a script's tokens before they are parsed, and
for prepared statements, portals, `COPY` data, console scripts and the files of `APPLY`. A script also waits between statements while its client does not read.

A coordinator with 384 MiB refused all three cases, and 20 parallel messages of 30 MB or of a million tokens, without a warning in its log. It accepted an `APPLY` of 31 MB.

The costs are one more lexical pass over each request, and that large requests can fail while others run. The estimate leaves out declared cursors and the 1 MiB of small messages
that each connection can queue.
