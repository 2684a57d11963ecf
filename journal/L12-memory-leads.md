# L12: A large statement ends the coordinator, and a wide query ends small workers

- State: partly fixed
- Test: see L12a and F56; none yet for the rest
- Found by: the independent test of security

Large messages and scripts are in L12a, and `FirstRows` was fixed with F56. A query with hundreds of aggregates can still end a small worker; no fix has been tried.
