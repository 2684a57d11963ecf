# K37a: `verify`, `audit` and `reference` resolve any secret that a table names

- State: fixed
- Test: `SecuredClusterTest.runsMainJobAndRefusesUnauthorizedAccess`
- Found by: a lead of the earlier tests

The three commands used `TableAccess.UNRESTRICTED`, so a stored table that the nodes refuse could still send a file or variable of the operator's host to a server.

They now take `--table-access`, by default that of the local cluster. With `--kafka`, the catalog does not show whether the nodes have credentials. The default then allows addresses, so
tables with a plain registry or second cluster keep working, but no file, variable or plug-in. That costs an upgrade step.
