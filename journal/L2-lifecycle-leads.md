# L2: Further faults of replacements, merges and side-output ownership

- State: partly fixed
- Test: see F19 and L2a; none yet for the rest
- Found by: the independent test of saved state, by reading

The failed query is in F19, and the merge between removals, the ownerless side outputs and the saved state are in L2a. It remains to show whether `ADD COLUMN` during a takeover can skip its restart.
