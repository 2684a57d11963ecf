# N8: An ASOF JOIN below a stacked window matches rows that violate its condition

- State: fixed
- Test: `WindowExamplesTest.joinsWindowResultsByTheirOwnTimeBelowAnotherWindow`
- Found by: an independent test of the core

With `TUMBLE` over bars on the left, `x.bar_time - INTERVAL '1' SECOND > y.bar_time` always took a bar that was one too late.

The time of a window result is 1 ns before the window's end, but its `window_time` is 1 ms before it. A join corrects its bounds by the window of each
input. A second window table function replaces that window, so the correction was lost.

The pending window now carries the distance between the two times, also through several joins. A right input, and the left input of any other join, become
results of the new window first, and a union of different windows is refused. Stored plans keep their bounds until they are replaced. The script passes.
