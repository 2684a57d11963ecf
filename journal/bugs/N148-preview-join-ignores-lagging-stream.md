# N148: A preview reports unmatched left rows while the right stream lags

- State: fixed
- Test: `OpenEndStatementsTest.omitsUnmatchedRowsBeyondALaggingRightStream`
- Found by: the independent test of the client fixes

With the fills 30 s behind, a preview listed 25 unfilled orders that the standing query never committed. The fix of N82 used the newest record of any stream, and ignored joins without a delay.
An `ASOF` join likewise returned a stale match, and `GAP_FILL` over a union filled the windows of a lagging branch.

`OpenEndLimit` now has one rule: a row that relies on the absence of input rows needs that input to have reached its time. Each node has a frontier: a stream's newest record or watermark, the end of
the last window that has begun, or the minimum over the inputs of a union or join, shifted by the join's bounds. An input that has passed its own upper time bound holds back no join. Pairs of an interval join and windows with rows are never filtered.

Cost: `ASOF` and left joins without a delay now also read their records twice, and return no such rows beyond a silent right stream, like a standing query.

[N180](N180-preview-join-ignores-watermark.md) has since made the joins wait for the watermark, instead of the newest record.

Two tests expected unmatched rows beyond the right stream. `previewsAnUnmatchedRowOnceTheWatermarkPassesItsInterval` now ends the interval with a quote, and `DocumentedExamplesTest` takes the limit from the right stream.
