# Bugs

F, C and N are finds of independent tests: C in the console, and N after 0.2.0 was released. L are their leads, and K come from the project's own record.
A letter after the number marks a related bug that was found during a fix. The test of an open bug is an expected failure.

| Number | Bug | State | Test | Journal |
| --- | --- | --- | --- | --- |
| F1 | Replacing one `EMA` query with a `UNION ALL` over the same `EMA` fails every query of the table for good | open | none yet |  |
| F2 | A catch-up query that is suspended at the time of its merge never saves its state, and every `RESUME` fails | open | none yet |  |
| F3 | A fast catch-up query merges, and a slow one is dropped | open | none yet |  |
| F4 | A replacement that changes the shorter of two join delays is accepted, and omits rows | open | none yet |  |
| F5 | After one query with a future `'start'`, a plain `CREATE QUERY` also starts then | open | none yet |  |
| F6 | While a joined table's second Kafka cluster is down, the healthy table is not archived | open | none yet |  |
| F7 | The outage of another table's Kafka cluster makes a new partition's records late | fixed | `SourceOutageTest.noticesANewPartitionOfAnotherTable` | [F7-remote-outage-delays-new-partition](F7-remote-outage-delays-new-partition.md) |
| F8 | Records behind a dead producer's open transaction are not archived, and retention removes them | open | none yet |  |
| F9 | After a source was compacted for 8 s, the query stays `running` without 6,055 of 9,570 rows | open | none yet |  |
| F10 | After compaction, `RESUME AFTER GAP` declares a gap of 0.3 s, and 27,225 of 29,511 later rows are missing | open | none yet |  |
| F11 | `RESUME AFTER GAP` ignores a partition with no row left, so 955 of 2,508 rows after the gap are missing | open | none yet |  |
| F12 | The archive has no leader epochs | open | none yet |  |
| F13 | A paced `bench` on a running cluster deletes the results of queries that it did not create | open | none yet |  |
| F14 | `sql --data-dir` of a stopped cluster reaches another one on the same port, as with two default clusters | open | none yet |  |
| F15 | `sql` and `cluster stop` on a copy of a running cluster's directory act on the original | open | none yet |  |
| F16 | A connection to a starting copy of a cluster is forwarded to the original, where a `PURGE` deleted the results | open | none yet |  |
| F17 | `COPY` drops rows whose only value is blank, and stores the text format's `\v`, hexadecimal and octal escapes undecoded | open | none yet |  |
| F18 | After a suspended `UNION ALL` is replaced with reordered or fewer branches, running totals restart from zero | open | none yet |  |
| F19 | Replacing a suspended join or union with another window size committed 875 trades and 840 bars twice | open | none yet |  |
| F20 | A replacement after `'state' = 'empty'` counts the rows from before the reset again | open | none yet |  |
| F21 | An acknowledged `UPDATE` of a reference table stays deferred to the watermark of a table that has been dropped | open | none yet |  |
| F22 | A `google.type.Money` field, as Confluent's serializer registers it, is read as NULLs | open | none yet |  |
| F23 | An Avro decimal whose scale exceeds its precision is read as text: 0.0050 becomes 2 | open | none yet |  |
| F24 | A second `ROW_NUMBER` breaks ties by the first one's ranking | open | none yet |  |
| F25 | `FILTER` does not guard an aggregate's second argument, so an excluded row's error removes it from all aggregates | open | none yet |  |
| F26 | A `RANGE` frame over `window_start` measures `window_end`, which is wrong across a change of daylight saving time | open | none yet |  |
| F27 | `ILIKE` is FALSE for strings for which `LIKE` is TRUE. (P64) | open | none yet |  |
| F28 | After `CREATE OR REPLACE QUERY`, asyncpg's cached statement returns exchanged columns, or a DOUBLE's bits as a BIGINT. (P77, P81) | open | none yet |  |
| F29 | Subscribers of a paused, deposed leader get a replaced Avro query's rows with exchanged values | open | none yet |  |
| F30 | A NUMERIC parameter 2 binds as an INT, so 7 / 2 is 3, also in `UPDATE` and `CREATE QUERY` | open | none yet |  |
| F31 | A NULL parameter loses its declared type, with the same effect | open | none yet |  |
| F32 | With an open producer transaction in one partition, a time range lacks 193,000 of another partition's 300,000 rows | open | none yet |  |
| F33 | A time bound in a zone, or `$1 IS NULL OR ts >= $1`, runs as a preview, and returns 0 of 1,001 rows | open | none yet |  |
| F34 | After a burst of late records, a preview returns 10 of 29 windows, one of them half counted | open | none yet |  |
| F35 | If the oldest retained record is late, a range returns 500 of 1,500 rows, with no notice | open | none yet |  |
| F36 | `\copy` in `bullpen sql` exports 296 of 300 rows, and hides the notice about the others | open | none yet |  |
| F37 | `verify` passes without a late record if the table's only query is suspended or not sampled | open | none yet |  |
| F38 | `verify` fails on right output after a dropped query's late record has expired from the source | open | none yet |  |
| F39 | After a replacement or `RESUME`, `bullpen reference` prints only the later rows | open | none yet |  |
| F40 | After a replacement, `audit --from --to` of a final range hashes 3,545 rows instead of 399 | open | none yet |  |
| F41 | `bullpen test` ignores a row of NULLs, so it passes a wrong query and fails a right one | open | none yet |  |
| F42 | With 8% of a joined table's records late and 8% rejected, neither alert fires | open | none yet |  |
| F43 | An HTTPS login with the old password during `ALTER USER` keeps its subscription | open | none yet |  |
| F44 | A queued statement runs after its user was dropped, and a later user of that name owns its objects | open | none yet |  |
| F45 | A dropped user's client that does not read keeps its cursors, and blocks other readers | open | none yet |  |
| F46 | One case-insensitive pattern never compiles, and blocks every later statement of every user | open | none yet |  |
| F47 | A new leader that cannot reach any worker keeps its lease beside a healthy standby, and output ends | open | none yet |  |
| F48 | If the leader cannot connect to a worker whose heartbeats arrive, statements and idle timeouts hang | open | none yet |  |
| F49 | Two processes with one worker ID stall the cluster, and the status does not say why | open | none yet |  |
| F50 | Connections through a standby hang on a paused leader, even after that standby leads | open | none yet |  |
| F51 | A coordinator that starts during a replica's move sets `min.insync.replicas=3` for good | open | none yet |  |
| F52 | One query's unavailable result topic stalls the table's other queries, and `DROP QUERY` fails | open | none yet |  |
| F53 | A live query is merged into a dataflow that is a day behind, and its output stops | open | none yet |  |
| F54 | 5,000 plain Avro records on an `avro-confluent` topic stall the table for minutes | open | none yet |  |
| F55 | A preview of a join with `LIMIT 10` ends the coordinator with `OutOfMemoryError` | open | none yet |  |
| F56 | So does `ORDER BY` on 99,000 rows of 43 columns | open | none yet |  |
| F57 | So does a well-compressed backlog, after every start | open | none yet |  |
| F58 | After a kill, the bundled broker restores deleted segments | open | none yet |  |
| F59 | A leader's death during `DROP QUERY ... PURGE` leaves an unlisted query that keeps writing, and cannot be dropped | open | none yet |  |
| F60 | On an idle stream, a suspended query can be neither replaced nor resumed from `'latest'` | open | none yet |  |
| F61 | `apply` cannot replace a failed query | open | none yet |  |
| F62 | `apply --prune` never drops a renamed reference table | open | none yet |  |
| F63 | A refused option of `cluster start` is stored, and later commands fail too | open | none yet |  |
| F64 | After a JSON column's type changes, every `SELECT` of the query fails with `XX001` | open | none yet |  |
| F65 | With some parameters, Describe answers NoData and rows follow, which breaks asyncpg and pg8000 | open | none yet |  |
| F66 | A successful `FETCH 1` through asyncpg's `fetchrow` closes the cursor | open | none yet |  |
| C1 | A text selection freezes the console's updates without a mark | open | none yet |  |
| C2 | The editor runs every statement although one is selected | open | none yet |  |
| C3 | A script or `SELECT` that is cut short looks complete | open | none yet |  |
| C4 | Tables and charts omit rows without a note | open | none yet |  |
| C5 | Charts round values, and read text as markup | open | none yet |  |
| C6 | Candles choose the wrong columns, and different keys share a series | open | none yet |  |
| C7 | A subscription looks current while the coordinator is paused | open | none yet |  |
| C8 | The filter and the order of late records are wrong | open | none yet |  |
| C9 | Stale panels, lost drafts, and rates and lag that are shown as 0 | open | none yet |  |
| L1 | A query lacks windows after it was suspended while a replacement was pending | open | none yet |  |
| L2 | Further faults of replacements, merges and side-output ownership | open | none yet |  |
| L3 | Gaps in the archive and in the checks of leader epochs | open | none yet |  |
| L4 | A source or registry that is down delays other tables through shared loops and queues | partly fixed | `SourceOutageTest.recordsOtherUpdatesWhileOneWaitsForItsSource`; expected failure `runsOtherStatementsWhileOneWaitsForItsSource` | [L4-shared-queues](L4-shared-queues.md) |
| L5 | `demo` and a restored copy's workers join another cluster | open | none yet |  |
| L6 | `audit` counts records twice, and passes or hashes what it could not check | open | none yet |  |
| L7 | Wrong results of `LOG`, `REGEXP_REPLACE` and `COMPARE QUERY`; parameters that select the wrong rows or fail | open | none yet |  |
| L8 | Further Protobuf imports, map entries and Avro arrays are misread | open | none yet |  |
| L9 | Time ranges, subscriptions and cursors end wrongly after a gap, a drop or retention | open | none yet |  |
| L10 | `bullpen sql` does not verify certificates, and can print a password; failed HTTPS logins are not logged | open | none yet |  |
| L11 | The bundled broker is open although the cluster has credentials; a demoted administrator's queued change runs | open | none yet |  |
| L12 | A large statement ends the coordinator, and a wide query ends small workers | open | none yet |  |
| L13 | Stalls after a partial cut from the brokers, a reverted topic setting or a full disk | open | none yet |  |
| L14 | `APPLY` is limited to 1 MiB, the list of ACLs is incomplete, and `sql --url` refuses several hosts | open | none yet |  |
| K1 | The archive of waiting records stops at 8 GiB, which is about a minute of the customer's feed | open | none yet |  |
| K2 | A side-output pass whose records have expired fails, and those late and rejected records are never written | open | none yet |  |
| K3 | Late records between a first query's look-back scan and its creation can be missing from the late topic | open | none yet |  |
| K4 | A failed query that is dropped or replaced can leave its partitions ending at different times, with only a notice | open | none yet |  |
| K5 | Three bundled brokers do not sync by default, so one power loss of their machine loses acknowledged input, results and statements | open | none yet |  |
| K6 | A crash of all brokers committed half of a transaction (seed 21: 1,494 duplicates), or omits a marker | open | none yet |  |
| K7 | `ADVANCE WATERMARK` on a truncated partition that has had no record since hides the truncation | open | none yet |  |
| K8 | A query whose checkpoint fits neither memory nor disk loses its state | open | none yet |  |
| K9 | A producer just beyond `'max-future-skew'` fills a partition's 512 arrival bounds in minutes | open | none yet |  |
| K10 | Simulation seed 9500282 lacks a rejected record | open | none yet |  |
| K11 | After a broker's restart, 'idle-timeout' makes a punctual producer's records late | fixed | `IdleTimeoutTest.waitsForTheBackoffOfAStockProducer`, `waitsForTheRequestTimeoutOfAProducerWhoseBrokerFellSilent`, `waitsForProducersAfterAnOutageThatNoLeaderSaw` | [K11-outage-counts-as-idleness](K11-outage-counts-as-idleness.md) |
| K12 | Queries stored by 0.1.0 keep its wrong decimal rounding, `SPLIT_PART` and `ROW_NUMBER` | open | none yet |  |
| K13 | Time-zone rules come from each node's JDK, so two nodes, or a replay after a JDK update, can disagree about a window | open | none yet |  |
| K14 | The restart time after a source gap is an estimate, so a result after the declared gap can lack a lost record | open | none yet |  |
| K15 | On a live feed, `'latest'` trusts the coordinator's clock | open | none yet |  |
| K16 | JDBC's `getTimestamp` and node-postgres read the UTC timestamps as local time, so a client outside UTC gets shifted instants | open | none yet |  |
| K17 | A time-range `SELECT` with no retained seek point assumes that removed records do not matter, and says so only in a notice | open | none yet |  |
| K18 | A query that is resumed after its result topic was deleted repeats the last seconds | open | none yet |  |
| K19 | A partition that is added after a drop makes the reference disagree with the dropped query's output | open | none yet |  |
| K20 | On a `CreateTime` topic, a record that is dated in the future but first read much later makes punctual records late | open | none yet |  |
| K21 | History entries are not atomic; Parse, Bind and ReadyForQuery deviate from PostgreSQL; status and `bench` miscount | open | none yet |  |
| K22 | Overload ends all output | open | none yet |  |
| K23 | Under a fetch quota, lag adds readers, which adds lag | open | none yet |  |
| K24 | Under a request quota on a loaded machine, output and statements had not resumed after four minutes | open | none yet |  |
| K25 | A link between two workers that stays broken stalls output at every retry | open | none yet |  |
| K26 | Queries that were suspended because a worker failed stay so after it returns | open | none yet |  |
| K27 | A replacement whose state's checkpoint exceeds the merge timeout never takes effect, although it was acknowledged | open | none yet |  |
| K28 | A failed spill disk restarts the dataflow until the disk works | open | none yet |  |
| K29 | Garbage with ever new registry IDs advances by 16 records per second and partition, holds the table's watermark and grows the catalog | open | none yet |  |
| K30 | With slow transaction markers, statements queue behind holds for 70 to 120 s | open | none yet |  |
| K31 | Unexplained stalls after broker faults, and recoveries without a fault | open | none yet |  |
| K32 | Buffers and key caches lie outside the memory account, so a query can exhaust the heap | open | none yet |  |
| K33 | One step can be of any size: all rows of one timestamp with several streams or a `RANGE` frame, a large window that feeds another, or one group's distinct values | open | none yet |  |
| K34 | After an upgrade from 0.1.0, a Kafka leader change just before the stop can look like a truncation, and fail the queries | open | none yet |  |
| K35 | Versions of reference tables and replaced queries, and side-output ranges, grow without bound in every node's catalog | open | none yet |  |
| K36 | `verify` ran out of a 400 MB heap on 30 million events | open | none yet |  |
| K37 | A SQL administrator can make every node read its files and variables, and connect to any address | open | none yet |  |
| K38 | Results take over 2 s between faults | open | none yet |  |
| K39 | With default options, 200 workers began with too few tasks, had three false takeovers and a p99 of 17 s | open | none yet |  |
| K40 | The default local cluster had a p99 of 4.6 s in one run of three, and brokers with logs on disk 2.7 s at 400,000 events/s | open | none yet |  |
| K41 | One query's failure restarts its whole dataflow and the standby, for 2 to 7 s | open | none yet |  |
| K42 | Recovery has become slower | open | none yet |  |
| K43 | Memory tests were given larger heaps and less input | open | none yet |  |
| K44 | The simulation omits comparisons and faults that it once had | open | none yet |  |
| K45 | Several tests accept more than they once did | open | none yet |  |
| K46 | CI runs 3 of 41 fault kinds on real processes, with no standby | open | none yet |  |
| K47 | The documents contradict each other in the places that end `PROMISES.md` | open | none yet |  |
