# N21: `audit` omits what only a merged dataflow has read

- State: fixed
- Test: `AuditTest.coversRecordsThatOnlyAMergedDataflowHasRead`
- Found by: an independent test of the operator's tools

The audit covered ranges between two marks of one dataflow, and a short-lived catch-up dataflow has at most one.

Recording marks at each merge would not help stored catalogs. They already have `committedSideOutputs`, the offsets whose side outputs removed
dataflows committed. The audit now classifies those from the last point with a known watermark, and compares the side outputs. The lines have the dataflow `-`.
A repeated side record of the time range fails even if its offset is in no line.

The script that showed the bug passes after the fix.
