# L7: Wrong results of functions and `COMPARE QUERY`; parameters that select the wrong rows or fail

- State: partly fixed
- Test: see L7a, L7c, F30, K16 and N40
- Found by: the independent tests of SQL and of clients

The functions are in L7a, `COMPARE QUERY` is in L7c, and the failing parameters are in F30. K16 and N40 have what remains.
