# L14: APPLY is limited to 1 MiB, an ACL is not listed, and a URL cannot have several hosts

- State: fixed
- Test: `ApplyStatementTest.appliesFilesThatExceedTheLimitOfOneStatement`, `SecuredClusterTest.runsMainJobAndRefusesUnauthorizedAccess`, `SqlUrlTest.triesEachHost`
- Found by: the independent tests

`APPLY` had the limit of one statement, although it carries whole files. It now has that of a message, and the memory limit of L12a.

The list of ACLs omitted a query's own `'topic'`. The row is added, and the test runs and verifies such a query with exactly those permissions. That needed no change of the code.

`java.net.URI` cannot parse several hosts. The parser of L10 can, and the client tries them in order.
