# N98: A hexadecimal escape in a pattern counts as a repetition

- State: fixed
- Test: `FunctionResultsTest.computesScalars`
- Found by: the independent test of the core

**Symptom.** `REGEXP_REPLACE(k, '\x{2014}', '-')` failed with "pattern has more than 1000 characters".

**Cause.** The size estimate took all digits in braces for a repetition count, and `\)` for the end of a group.

**Fix.** It skips escapes, character classes and `\Q...\E`. No pattern that was within the limit now exceeds it, so stored plans still compile.
