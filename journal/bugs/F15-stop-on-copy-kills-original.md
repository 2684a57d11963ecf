# F15: Commands on a copy of a running cluster's directory act on the original

- State: fixed
- Test: `ClusterOwnershipTest.findsNoProcessThroughCopiedDirectory`
- Found by: the independent test of the operator's tools

`cluster stop` on a `cp -a` of the directory killed the original's nodes. A node was identified by the process ID and token in its
`process` file, which the copy shares.

The token now ends with the device and inode of the node's directory. A process belongs to a directory if that key matches, or if
its `--data-dir` argument is that directory, which also finds the nodes of an earlier release. The path alone would lose the nodes
of a renamed directory, or of one reached through a symbolic link.

The reproduction script passes after the fix, unchanged.
