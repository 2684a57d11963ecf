# F27: ILIKE is FALSE for strings for which LIKE is TRUE

- State: fixed
- Test: `WindowExamplesTest.foldsEachCharacterOfIlikeByItself`
- Found by: the independent test of SQL

`'ΟΣΕ' ILIKE 'ΟΣ%'` and `'İS' ILIKE '_S'` were FALSE. Both sides went through `LOWER`, whose sigma depends on its neighbors, and which turns `İ`
into two code points.

They now go through `FOLD_CASE`, which maps each code point to one. Lowering each code point would not do: `'οδος' ILIKE 'ΟΔΟΣ'` was TRUE and would
have become FALSE. `ExpressionTranslationTest` expected the expansion to `LOWER`; a test of values now covers `NOT ILIKE` with `ESCAPE`.
Stored plans keep their meaning, so their checkpoints restore and `verify` accepts their output. The script passes.
