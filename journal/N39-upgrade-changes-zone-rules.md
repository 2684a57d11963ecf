# N39: An upgrade that changes a time zone's rules commits one overlapping, partial window

- State: open
- Test: none yet; it needs a fixture of 0.2.0 with such a window
- Found by: the independent test of the fixes of values

K13's fix takes the rules from the release and not from the JDK. Where they differ, as for `America/Vancouver` in 2026a and 2026e, a restored window gets the bounds of the new
grid: one daily window overlapped its predecessor and had 138 of 144 rows, and `verify` rejects the earlier output. Before that fix, a JDK update had the same cause, on any node
and at any time, so it stays. No fix has been tried. Storing a zone's transitions in the plan would keep a running query's grid.
