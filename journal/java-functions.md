# Java functions

## Problem

Quantitative teams need their own formulas and indicators. Such code can hang, throw or read a clock, and Bullpen's output must stay a function of the log and the catalog.

## Choices

| question | choice | rejected |
| --- | --- | --- |
| How does a plan name the code? | A 52-bit hash of the JAR, the method and the types. Reading a catalog registers its JARs in the process. | The JAR in each plan, which 300 queries would repeat |
| How does a hung call end? | The class loader puts a check in each method and loop, and a monitor sets a flag and interrupts | A thread per call: Java cannot stop it, so it would keep a core, and its time would not count for the query |
| When has it hung? | After a second of the thread's CPU time, or ten scans in which it waits | The wall clock, which a slow worker or a paused process would exceed |
| Is it deterministic? | A sample is repeated at once, and again with the next sample | A list of allowed JDK classes, which would refuse most numerical libraries |
| What is an aggregate's state? | A `double[]` of declared length | The user's objects, whose stored form would depend on their classes |

An aggregate has at most two arguments, because `ArgumentRow` has. Its routine's ID travels in `OverCall.alpha`, since a further field would have changed the IDs of stored state.

## What remains

- A call that hangs in JDK code and ignores interrupts is not ended.
- A failing operator is tried in one more generation before its query fails, so a hang costs the other queries two seconds and a restart.
- A process keeps each JAR that it has seen until it ends.
