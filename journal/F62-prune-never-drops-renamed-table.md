# F62: A reference table that a replaced definition read cannot be dropped

- State: open
- Test: expected failure `QueryReplacementTest.dropsATableThatOnlyAReplacedDefinitionRead`
- Found by: the independent test of operator tools

`apply --prune` keeps the table in every run, and `DROP TABLE` fails with `2BP01`. A replaced definition stays in the catalog as long as its
successor, because `verify` needs it and its tables for the earlier rows. No fix has been tried. [K35](K35-catalog-keeps-versions.md) has the same cause.
