# Added partitions

## Problem

The leader found a new partition within 2 s, and the watermark went on meanwhile. 1,008 of 76,838 punctual records were late.

## Options

| Option | Outcome |
| --- | --- |
| Poll faster | Only fewer late records, and none fewer without a coordinator. |
| Fetch from the partition after the last | Its error ends every long poll at once. |
| Release only up to the wall-clock time of the last check | Wrong for a feed that is delayed, but in order. |
| Every reader confirms the count after each fetch | A metadata request per task and fetch, which grows with the product of tasks and partitions. |
| Only the reader of partition 0 does | Chosen. The table's watermark never exceeds that partition's. |

Only the last was built. The request runs on the fetch's own thread before the records are delivered, so it adds one round trip and no scheduling delay. A backlog that an earlier answer covers needs none.
The leader checks every 250 ms while that reader has unread records and a watermark that has just stopped. The same run now has no late record.

## Costs and limits

- While no coordinator runs, an added partition stops output. It used to continue, and make the partition's records late.
- "On time" means at or above the watermark that partition 0 had when the record arrived.
- A broker whose metadata lags by more than the lateness can still confirm the old count.

## Rules in release 0.4.0

A partition that is added to the topic joins with the watermark that the queries had reached when it was created, or to which all other partitions were
advanced if that is later. So its punctual records are not late, however long it takes to find it: the reader of partition 0 confirms the partition count after each
fetch, and stops at a higher one until the coordinator has recorded it and restarted the tasks. While no coordinator runs, output stalls there.
