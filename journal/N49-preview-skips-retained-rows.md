# N49: Under a retention below ten minutes, a preview starts late and a recent range is refused

- State: open
- Test: none yet
- Found by: the independent test of the fixes of readers

With 45 s retained, a preview of windows returned 0 or 1 rows instead of 4, with only a notice of its start. The fixes of F34 and F35 begin at a recorded mark, and marks are ten minutes
apart. Once retention has passed the last one, only the newest checkpoint remains. No fix has been tried. The leader could keep the marks of recent checkpoints.

The same test judged `DocumentedExamplesTest` weaker than before, because F33's fix adds a time bound to an example that no longer has a preview.
