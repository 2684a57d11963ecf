# K24: Under a request quota, output and statements do not resume

- State: fixed
- Test: `BrokerLimitTest.keepsLeadingWithFewRenewalsUnderARequestQuota`
- Found by: the project's own record

Seed 51804 failed under the request quota in one of two runs, on idle cores. A broker refuses every fetch while other requests exceed the quota. On the busiest broker,
the leader's transactions took 40% of the time, and two thirds of them renewed its lease. Three of four fetches were refused. Each plan change then held the dataflow until a fetch of
the catalog succeeded, which took one worker 47 s.

Under that quota the leader now renews its lease every 5 s. A standby may not see the quota, so the leader tells it to wait. No key split changes under any quota.
The fault then passed in 96, 86 and 123 s. No run had an overloaded machine.
