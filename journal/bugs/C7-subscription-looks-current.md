# C7: A subscription looks current while the coordinator is paused

- State: fixed
- Test: `ConsoleBrowserTest.marksStaleAndPartialResultsAndRunsOnlySelection`
- Found by: the independent test of the console

The page turns gray when a poll gets no answer, and the SQL page did not poll. It now polls the relations each second, and also
turns gray if a running script's connection has had no keepalive for 3 s. The cost is one request per second for each visible SQL page.

The bug has no script. Its cases in `fidelity.js`: "silent subscription is reported as stale".

After the pause, the overview blamed Kafka, because the time since the last fetch of the catalog included the pause. `PauseDetector` now measures
that part, and the message names the coordinator if the rest is below the threshold (`StatusTest.namesAPauseOfTheCoordinatorInsteadOfKafka`).

The browser cases were written with the fix. Run afterwards against 9980c942, each failed.
