# N34: `cluster stop` through a symbolic link misses the nodes of an earlier release

- State: fixed
- Test: `NodeProcessTest.findsProcessThroughSymbolicLink`
- Found by: the independent test of the fixes to the operator's tools

The command printed "Stopped" while the nodes ran. It was a regression of F15's fix, and in no release. The token of an earlier release has no
directory key, so `NodeProcess.findProcess` compared the text of `--data-dir`.

It now compares the directories with `Files.isSameFile`. A renamed directory had the same defect (`findsProcessOfRenamedDirectory`), so a
token without a key suffices once the process's own path no longer exists. A copy then matches too, as in the earlier release.

The reproduction script passes after the fix, unchanged.
