# L7: Wrong results of functions and `COMPARE QUERY`; parameters that select the wrong rows or fail

- State: fixed
- Test: `ClientDriversTest.exchangesInstantsWithNodePostgresOutsideUtc`; see also L7a, L7c, F30, K16 and N40
- Found by: the independent tests of SQL and of clients

The functions are in L7a and N40, `COMPARE QUERY` is in L7c, and the parameters are in F30, N40 and K16. The last case was a `Date` that node-postgres read and sent back outside UTC. It now equals the value that was read.
