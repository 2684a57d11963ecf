# The structure of the code

None of these changes may alter output, speed or stored data. They were checked with the golden plans, the random queries and
the upgrade fixtures, and were not timed separately.

## The query lifecycle

Statements changed queries in `session/change`, and the leader merged, switched, suspended and removed them in
`cluster/lifecycle`. A replacement begins in one and ends in the other.

| Option | Result |
| --- | --- |
| Move the statements into `cluster` | Rejected: they bind SQL, so the worker's module would depend on Calcite. |
| Move the leader's part into `session` | Rejected: that module blocks client threads, and the leader's duties run without a session. |
| One package with both | Rejected: 36 classes, as many as the packages that had just been split. |
| A module between the two | Chosen. The coordinator calls it through `QuerySupervisor`, which has two methods. |

## The parts of a task

`TaskContext` gave each of ten classes everything that a task has. Now `RunningTask` constructs the parts, and passes each what it
uses. `TaskAssignment` keeps the catalog's values together, and holds no service. The cost is longer constructors: `StepRunner`
has ten parameters.

## Logical nodes

Each node has a file. A sealed `UnaryNode extends LogicalNode` would have been the natural place for `getInputs`. But the catalog's codec and
`StoredNamesTest` take the direct subtypes of a sealed interface as its stored types. So `UnaryNode` is a separate interface,
and one exhaustive switch lists the inputs.

New code had brought back `default` branches over plan nodes. Those that gave a new node an answer, such as its time bounds in a
replay, now list every case. Those that throw, or only choose what a benchmark or a sample covers, remain.

## Copies of large records

Five stored records repeated their 9 to 13 components in 25 constructor calls. Reflection would replace a component in one line, but
by a name that the compiler does not check. An annotation processor would add generated sources to the build for five classes. Each record
now has one `copyWith`, over a private class with the components that can change.

## What stays apart

`RowStore` of the joins and `RowTable` of the whole-key operators both keep rows by key. The first appends batches to linked lists and
never changes a row; the second overwrites single rows and tracks the changed ones. One class would need both sets of
indexes on each per-row path, so they share only the encoding of their columns.

Text comparison finds runs of six lines, and missed every short helper that had been written again. Listing static methods with equal names found them:
saturating addition six times, the nullable field of a record, the test for an integer type.

## Lines of Java from 0.3.0 to 0.4.0

`git diff --numstat --no-renames 2c594c4d f5a255b1`, so a moved file counts as removed and added.

| Module | Source added | Removed | Tests added | Removed |
| --- | --- | --- | --- | --- |
| `compiler/planner` | 2438 | 211 | 169 | 2 |
| `compiler/sql` | 4168 | 380 | 137 | 11 |
| `compiler/statistics` | 28 | 17 | 34 | 7 |
| `connectors/formats` | 1663 | 149 | 157 | 13 |
| `connectors/kafka` | 1040 | 347 | 405 | 14 |
| `connectors/storage` | 318 | 0 | 278 | 0 |
| `core/catalog` | 2847 | 636 | 206 | 20 |
| `core/data` | 774 | 25 | 128 | 0 |
| `core/environment` | 991 | 89 | 213 | 56 |
| `core/functions` | 731 | 40 | 0 | 0 |
| `core/plan` | 2175 | 79 | 88 | 0 |
| `core/usercode` | 551 | 0 | 0 | 0 |
| `engine/dataflow` | 14487 | 4967 | 1333 | 168 |
| `engine/exchange` | 3468 | 1427 | 297 | 34 |
| `engine/runtime` | 25403 | 8813 | 2576 | 521 |
| `engine/state` | 5087 | 0 | 762 | 0 |
| `server/cli` | 526 | 68 | 1671 | 33 |
| `server/cluster` | 9077 | 1804 | 360 | 26 |
| `server/console` | 301 | 61 | 29 | 5 |
| `server/lifecycle` | 4738 | 601 | 0 | 0 |
| `server/pgwire` | 372 | 59 | 14 | 4 |
| `server/session` | 10803 | 1273 | 3196 | 112 |
| `testing/faults` | 861 | 70 | 9526 | 3357 |
| `testing/fixtures` | 597 | 20 | 14 | 7 |
| `testing/simulation` | 479 | 12 | 0 | 0 |
| `tools/benchmark` | 1593 | 218 | 64 | 0 |
| `tools/broker` | 20 | 3 | 0 | 0 |
| `tools/flink` | 1 | 1 | 0 | 0 |
| `tools/generator` | 59 | 2 | 0 | 0 |
| `tools/peers` | 357 | 0 | 0 | 0 |
| `tools/reference` | 1753 | 104 | 252 | 7 |
| all | 97706 | 21476 | 21909 | 4397 |
