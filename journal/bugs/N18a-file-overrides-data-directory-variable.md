# N18a: A configuration file's `url` overrides `BULLPEN_DATA_DIR`

- State: fixed
- Test: `ConfiguredDefaultsTest.prefersLocalClusterOfVariableToClusterOfFile`
- Found by: a lead of the earlier tests

Variables override the file, but that rule applied to each option alone. With `url` or `kafka` in the file, a command ignored the local cluster of the variable.

The variable now overrides the file's entries that select a cluster, as the flag does. It does so only if the directory holds a local cluster, because the container image sets it for every command.
If variables set both, `url` and `kafka` still apply, as they do among flags.
