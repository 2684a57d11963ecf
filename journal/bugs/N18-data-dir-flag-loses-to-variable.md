# N18: A configured cluster overrides the flag `--data-dir`

- State: fixed
- Test: `ConfiguredDefaultsTest.prefersClusterOfFlagToConfiguredCluster`
- Found by: a new test of the operator's tools

With `BULLPEN_KAFKA` and `BULLPEN_URL` set for cluster A, `generate --data-dir B` wrote 500 synthetic trades to A, and `sql
--data-dir B` purged A's query. The commands prefer `--kafka` and `--url`, and `ConfiguredDefaults` ranked sources only within one
option.

The flag `--data-dir` now hides the configured options that select a cluster, and `--url` hides a configured `data-dir`, which
`bench` would prefer. For `cluster start` it hides only `kafka`, so that configured credentials still apply. Nodes are unaffected,
because their `--data-dir` only holds files.

The reproduction script passes after the fix, unchanged.
