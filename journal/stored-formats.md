# Stored names and release fixtures

**Problem.** At 8f81eaf the stored JSON was the Java class layout, and plan node IDs hashed `Enum.toString` and
`SqlType.toString`. A rename would have made a catalog unreadable. A changed node ID is worse: the operator finds no state,
starts empty, and gives wrong results without an error.

## Names

| Option | Verdict |
| --- | --- |
| Jackson's annotations | They put Jackson into `data`, `plan` and `environment`. `defaultValue` is only documentation, so each new field would need a null check in its constructor, and a missing `long` would silently be 0. |
| Separate stored records, or mix-ins | A second copy of 86 types, which drifts from the first. |
| One annotation, `@Stored`, with a Jackson introspector | Chosen. The digest reads the same enum names. A default is JSON that Jackson injects when the field is missing, and a missing field without one is an error. |

Section names inside operator state were already string literals and digests, and needed no change.

## Fixtures

| Option | Verdict |
| --- | --- |
| Golden snapshots per operator | They tie the test to operator classes, and miss changed IDs and routing. |
| A Kafka data directory | It needs a broker, and cannot be stopped in the middle of a merge. `scripts/test-upgrade` covers real processes instead. |
| All topics of a simulated cluster, checked by today's reference | The reference needs the whole source, so a replay could pass for a restore. One scenario has 159,000 result rows. |
| The internal topics, the source from the checkpoint on, and checksums of the release's own continuation | Chosen: 3.4 MB for six clusters. It also catches a change of meaning that the engine and the reference share. A failure names the query but not the row, so the queries are many and narrow. |

All 261 distinct stored names of version 1 occur in the fixtures. Changing the label of filters in the digest failed 5 of the
8 continuations, many queries with the right row count and a wrong checksum.

- Open transactions take 15 s to time out after the nodes are killed. Event time pauses meanwhile, or the restored windows
  would close before they received another row.
- Two attempts to provoke a switch from `key` to `two-phase` failed; with this feed the coordinator only split keys. The
  recorder therefore writes that plan version through the release's `recordAtCut`.
- No fixture has a placement with limited parallelism, which the planner chooses only for hundreds of tasks.

## Records that the first release has read

Later decoders accept more zones and epochs, prefer exact field names, and apply Avro's unit. A replay after the upgrade could therefore
count a record that was already in the rejected topic, and its time could make others late without a side output.

| option | finding |
| --- | --- |
| Reject again what the rejected topic lists | Does not cover misread values, and that topic has a retention |
| Keep the old rules for old tables forever | Their producers' valid records would stay rejected |
| Old rules below the stored read positions | Committed results can depend on records that their reader never stored |
| Old rules below the end offsets at the upgrade | Chosen. A stored table defaults to the old rules everywhere, so nothing has to wait until those offsets are recorded |

The fixture `input-rules` has such records between the release's last checkpoint and its last commit. A second test found that a running
reader kept its decoder, and with it the old rules, after the offsets were recorded.

## Fixtures in release 0.4.0

`UpgradeTest` restores the topics that a release wrote on the [simulated cluster](../docs/testing.md#deterministic-simulation), from
`testing/faults/src/test/resources/releases`. It continues on various task counts with more input. Each query's results
must have the row count and checksum with which the release itself continued, and each side output the same record count.
The sources lack the records below the checkpoints, except where a suspended query needs them.

| Fixture | Contents |
| --- | --- |
| `aggregates` | Every aggregate of every type, in every kind of frame and window, under each strategy; a catalog that begins with a snapshot |
| `sharing` | 21 filters over one key, keys of every type, joins, rankings, stacked operators, and queries that started later |
| `input-rules` | Records that the releases read differently, between the last checkpoint and the last commit |
| `partitioned` | Sources with `'partitioned-by'` and either partitioner |
| `plan-changes` | Split keys, and windows that switched from `key` to `two-phase` |
| `pending-merge`, `complete-merge` | Catching-up, merging, merged, suspended, resumed, replaced and dropped queries; every type of catalog change |
| `joins`, from 0.2.0 on | `ASOF`, interval and window joins, a union and sessions, over JSON and `avro-confluent` input |
| `archive`, from 0.2.0 on | The same queries behind a silent partition, whose waiting records remain only in the archives |
| `window-kinds`, from 0.3.0 on | Percentiles, `ARG_MIN` and `CORR` in windows; sessions, filled windows and top rows |
| `changes`, from 0.4.0 on | `EMIT CHANGES` and `LATEST`, joins with tables, sketches, `ROLLUP`, and frames that end before or after their row |

`ReleaseQueries` has the SQL, and a query's name gives its family. At each release, record new fixtures and add them to the
test. The script compiles this checkout's recorder against the release, and requires the release's output to equal its
reference. To reproduce older fixtures, run it at the commit that added them.

## Records that the releases read differently

The first new coordinator records the end offsets of each source topic. The records below them keep the earlier rules in every
replay. The current rules apply to later records, and to all records of a new table. For a table of 0.1.0:

| Input | Below those offsets | From them on |
| --- | --- | --- |
| A JSON time with the zone `+0000`, `+00` or `UTC`, or a fractional epoch | rejected | accepted |
| A JSON epoch that falls in 1971 to 1979, in a `TIMESTAMP(1)`, `(4)` or `(7)` without `'timestamp-unit'` | accepted | rejected |
| JSON fields whose names differ only in case | the last one counts | the exact name counts |
| `'timestamp-unit'` of an Avro table | ignored | applied |
| An Avro time in 1970, without that option | accepted | rejected |

A table of 0.2.0 with a writer schema keeps the rules of that release in the same way:

| Input | Below those offsets | From them on |
| --- | --- | --- |
| A type such as `google.type.Money`, whose file the schema omits | NULL | its value |
| An enum such as `google.type.DayOfWeek`, whose file the schema omits, in a `VARCHAR` | its number, such as `3` | its name, such as `WEDNESDAY` |
| Any other Protobuf type that the schema does not define | NULL | rejected |
| A message index that selects the entry type of a map | read as that type | rejected |
| An Avro decimal whose precision is absent or invalid | read as text | its value |
| Avro `bytes` or `fixed` with any other annotation | read as text | rejected |
| An Avro array with more empty items than the record has bytes left | rejected | accepted |

A table of 0.3.0 or earlier keeps one rule in the same way:

| Input | Below those offsets | From them on |
| --- | --- | --- |
| A record whose Kafka timestamp is 0 or negative | rejected as `future-timestamp` | checked against its arrival alone |

[Clock leads](../docs/semantics.md#fast-clocks) apply only to records that no query had read.
