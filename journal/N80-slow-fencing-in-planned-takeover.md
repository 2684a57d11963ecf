# N80: Fencing can stall a planned takeover for 6 s

- State: open
- Test: none yet
- Found by: the fault test

Seed 7102 had 6,383 ms between faults, when a worker returned through a standby. Fencing the writers of 300 queries took 5,656 ms, with only four retries.
The suspect is the search for a split transaction that the fix of K6 widened. It was seen once, and has not been examined.
