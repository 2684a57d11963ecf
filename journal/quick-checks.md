# Checks that run in minutes

## Problem

`scripts/test` took 25 to 44 minutes on 32 cores, and had no quicker tier. Most cores were idle: Maven tests a module only after the tests of all its
dependencies, the modules form a chain of about twelve, and each ran its classes one at a time.

## Options

Each row is one run on a 32-vCPU Intel Emerald Rapids VM, on which other builds and benchmarks were running.

| design | duration |
| --- | --- |
| six Maven threads, three test JVMs per module, fault tests afterwards | 15 minutes |
| one build with static analysis, then a Maven process per module beside the fault tests | 9.5 minutes, of which the build took 4 |
| a plain build of 30 s, and static analysis beside the tests (kept) | 9.7 minutes, with more tests and a load average of 67 |

The last two are limited by CPU time, about 115 minutes, and not by any chain. A module's process names its classes, and skips the compilation of its dependencies.
Installing the modules would have let Maven test one alone, but two checkouts would then overwrite each other's jars.

Test clusters chose their ports from the process ID, which collides among six JVMs in more than half of all runs. Each process now binds one port that reserves a block.

The quick tier omits whole modules instead of tagged classes, so a new test needs no decision.

On the same VM, the whole script took 7.6 minutes beside one other job, and `--quick` 2.95 minutes alone. `ScenarioTest` and the other simulations are its longest job.
