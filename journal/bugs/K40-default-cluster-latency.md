# K40: The default local cluster misses 2 s in some runs

- State: open
- Test: expected failure `BenchCommandTest.commitsWithinTwoSecondsFromTheFirstRecord`
- Found by: the project's own record

Its misses in nine runs were all in the first 12 s; see [K38](K38-latency-between-faults.md). Brokers on separate machines with logs on disk were not measured again.
