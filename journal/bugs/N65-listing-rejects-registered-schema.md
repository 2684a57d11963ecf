# N65: Valid records are rejected if the registry's listing omits their schema

- State: fixed
- Test: `SchemaEvolutionTest.rejectsNoRecordOfAnUnlistedSchemaAboveManyUnknownIds`
- Found by: the independent test of the fixes of retention

The fix of F54 requested only the 16 lowest unlisted IDs, and counted the others as missing. Unframed records can name lower IDs than a real schema whose subject the listing hides.

Every ID below the limit, which is over a million above the highest listed one, is now requested. So unframed records that name such low IDs cost a request each, as without a listing.
`sendsFewerRequestsThanThereAreUnframedRecords` used the IDs directly above a real one, which must be requested, and now uses IDs that a length byte produces.

That no longer limited the requests for low IDs. The original input is now the expected failure of [N190](N190-low-schema-ids-cost-requests.md).
