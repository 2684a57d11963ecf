# K31: Unexplained stalls after broker faults, and recoveries without a fault

- State: open
- Test: none; it did not repeat
- Found by: the project's own record

Seed 7020 paused a broker 12 times, isolated one 6 times, and cut one off from the others 6 times, at 20,000 trades/s. The longest stall was 8.5 s, and no dataflow restarted.
The stalls of a minute had occurred only with a mechanism that 9915518 removed. Recoveries without a fault may have been the false link failures of [K22](K22-overload-ends-output.md).
Mix 1 on 16 tasks and the 200 workers were not run again.
