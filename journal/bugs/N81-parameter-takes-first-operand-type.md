# N81: An undeclared parameter takes the type of the first operand, and is truncated

- State: fixed
- Test: `PreparedStatementTest.infersTheCommonTypeOfTheOtherOperands`
- Found by: the independent test of clients

In `GREATEST(0, fee, $1)`, the parameter was described as `int4`, so asyncpg sent 0 for 0.75. `Coercions.adaptLiterals` now gives a parameter the common type of all typed operands. Literals, and so stored plans, are unchanged.

`DATE_TRUNC` of a `DATE` is a `DATE`, unlike in PostgreSQL, so a parameter beside it is one too (N58). A cast gives it a time.
