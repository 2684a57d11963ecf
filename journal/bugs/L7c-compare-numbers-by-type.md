# L7c: COMPARE QUERY calls equal numbers of different types different

- State: fixed
- Test: `ReplayStatementsTest.comparesNumbersOfDifferentTypesByValue`
- Found by: the independent test of clients

BIGINT 165810 and DECIMAL 165810 were reported as changed, because `RowValues.normalizeValues` kept their Java types. It now gives each
number one representation.
