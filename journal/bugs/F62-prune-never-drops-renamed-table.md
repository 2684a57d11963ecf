# F62: A reference table that a replaced definition read cannot be dropped

- State: fixed
- Test: `QueryReplacementTest.dropsATableThatOnlyAReplacedDefinitionRead`
- Found by: the independent test of operator tools

`apply --prune` keeps the table in every run, and `DROP TABLE` fails with `2BP01`. A replaced definition stays in the catalog as long as its
successor, because `verify` needs it and its tables for the earlier rows.

**Fix.** A replaced version that a checkpoint has passed no longer prevents the drop, unless its query is suspended. The catalog keeps the rows under a name that no
table can have, and rewrites that version's plan to it. So `verify` still compares the earlier results, and the name is free for another table. The rows go with the last such version.

**Script.** It passes after the fix.
