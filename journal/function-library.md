# One definition per scalar function

## Problem

A function's name and types were in the binder, its failure condition in the plan module, and its kernel in two runtime
classes. With the enum and the reference, a new one took 5 to 10 files. That cost led us to write functions as
combinations of others where they should have had a kernel. `SPLIT_PART` doubled in size with each part, was limited to
8 parts, and gave `a` for `SPLIT_PART('a:', '::', 1)`, because the delimiter that it appended joined the text's last colon.

## Options

Only the last was built.

| option | consequence |
| --- | --- |
| a registry by name, and a `Call` that holds a string | no registration line, but a missing reference case is found only at run time, and every switch over functions changes |
| definitions that build expressions, in a module above `plan` | `Expressions.canFail` in `plan` needs them, which is a cycle |
| definitions inside the enum's constants | the plan module gains kernels, and any longer kernel needs a second file anyway |
| **declarative definitions in a module below `plan`, named by the enum** | one extra line; stored names, digests and the reference's exhaustive switch stay |

Operators (arithmetic, comparisons, logic, casts) have no definition. They have their own syntax, coercions and generated
code, so a uniform description would have an exception for each.

## Check

Plan node IDs depend on types and on whether a call can fail, so the move had to preserve both exactly, including that
`FLOOR` of a short decimal literal cannot overflow. On 2,956 random queries without `SPLIT_PART`, the logical plans, and the
failure condition of each call in the result columns, were the same before and after. The kernels moved with the same
per-row code; we did not time them.

`SPLIT_PART` was the first function added in the new way. Stored queries keep its old expansion.
