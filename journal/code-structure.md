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
