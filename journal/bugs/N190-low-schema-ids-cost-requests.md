# N190: Unframed records that name low schema IDs cost registry requests despite a listing

- State: open
- Test: expected failure `SchemaEvolutionTest.sendsFewerRequestsThanThereAreUnframedRecordsWithLowIds`
- Found by: a review of changed tests

The fix of [N65](N65-listing-rejects-registered-schema.md) requests every ID up to about a million above the registry's highest, and moved the IDs of
`sendsFewerRequestsThanThereAreUnframedRecords` above that limit. With the original IDs, that test fails: each of its 1,000 records is rejected correctly, but there
are no fewer requests than records. So such a burst stalls its table as in [F54](F54-unframed-records-stall-table.md). This was shown only in the simulation.

Deciding those IDs by the listing was the earlier behavior, and rejected valid records, which is worse. Access rules can hide a subject from a listing, so the argument of
[K29](K29-ever-new-schema-ids.md) applies to each ID that a hidden schema can have.
