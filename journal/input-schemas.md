# Input that we did not design

## Problem

The first release read flat JSON, and Avro by position. A trial with public feeds and standard serializers could read 8 of
39 message shapes, and two kinds gave wrong values without any message: `{"p": 10.5, "P": 3}` gave 3 for `p`, and an Avro
writer's `ask, bid` filled the columns `bid, ask`. Every addition had to keep two properties: a record's outcome depends
only on the log and the catalog, and decoding allocates nothing per record.

The options below were weighed by reasoning. Only the chosen ones were built, unless a number is given.

## One tree of paths for all formats

Each format first had its own conversions. With three encodings and five kinds of number that would not have stayed
consistent, so a column's `FieldReader` now owns all conversions, and a format only finds the scalars that a `Selection`
names. The reference does the opposite: it parses the whole record into a tree and then follows each path. The two share
no code, and `DecoderComparison` compares them on mutated records.

- **Avro** resolves a writer schema to a list of steps once, and runs it as generated straight-line code. The library's
  resolving decoder returns an object per value, and does not rescale decimals or timestamps.
- **Protobuf** allows fields out of order, repeated scalars and `oneof`, so the general parser first indexes a message and
  then converts the selected fields. I expected that to be fast enough. One run on a heavily loaded machine, where equal
  code varied by a factor of two, gave 387 ns per trade against Avro's 112 ns. So a message is now first read in field
  order by the same kind of generated code as Avro, and by the general parser only if that fails. The gain of this change
  alone was not measured; its parent commit has the general parser only.
- **A name in another case** is used only if there is no exact one, and only if there is one such name. Letting the last
  win would have kept the original fault for `Id` and `ID`. Whether a name is exact is stored per column, and not derived
  from the other columns at run time, because adding `"P"` later must not change what a replay reads for `p`.

Rereading the unit rule found a case that the check for 1970 missed: milliseconds in a `TIMESTAMP(4)` are a time in 1975.

## Who asks the schema registry

| option | why not |
| --- | --- |
| each worker, with a cache | A recovery would depend on the registry, 1,000 workers would ask at once, and each would need the credentials. |
| the coordinator copies a subject's versions periodically | It races with a producer that has just registered one, and fails for other subject naming strategies. |
| **a reader stops, and the coordinator copies that ID to the catalog** | chosen; each new schema costs a status report, a request and a catalog write |

An ID that does not exist is the hard case. Waiting forever lets one corrupt record stop a table. Recording "ID 57 does not
exist" would reject all records of whoever registers schema 57 next. So the catalog records that the ID was missing *for the
records below an offset*, and those stay rejected even after the schema appears. Only the registry's error code 40403
counts, twice, because a proxy or a wrong path also answers 404. The price: a stream of garbage with ever new IDs advances
by 16 IDs per second and partition, and each stays in the catalog until retention passes it.

## Arrays

| option | why not |
| --- | --- |
| nested vectors and an `UNNEST` operator | Every operator, the exchange and the checkpoint format assume one word per value. |
| a table option that splits each record | Flink's `CROSS JOIN UNNEST` would not carry over, and a table could not also count messages. |
| **the decoder gives a record one row per element, and `UNNEST` is a filter on the row's number** | chosen; the planner and the operators did not change |

This also allows the event time to be a field of the elements, which feeds without a time per message need. It costs
subscripts in queries, and 11 bits of the sequence. A record stays the unit of lateness, because side outputs and their
positions are by offset.

`DATE` follows the same idea: it is the timestamp type with a resolution of one day, so only text conversions and codecs
know it.

## Adding a column

A replay after `ADD COLUMN` must accept exactly the records that the first run accepted.

| option | why not |
| --- | --- |
| an added column never rejects | A wrong type would be NULL forever, silently. |
| the column is NULL below the statement's offsets | Producers usually change first, and their values would be unreadable. |
| an invalid value is an evaluation error of the queries that read it | Probably the best behaviour, but the planner reorders filters on the assumption that source columns cannot fail, and node IDs depend on that order. |
| **below the statement's offsets an invalid value is NULL, and above them it rejects** | chosen |

The tasks restart in a new generation, because their buffered rows lack the column.

## Mistakes

- The archive of waiting records kept only the heartbeat header. With header columns, a replay from it would have read NULL
  where the first run read a value. Found by reading every implementation of `RecordCursor`.
- The string cache assumed at most 256 values per batch, which arrays exceed. The first test with an array of strings failed.

## Rules in release 0.4.0

The coordinator asks the registry twice, a second apart, before it records an ID as missing.

Each such second decides up to 2,048 missing IDs in every waiting partition. From 64 IDs on, as with records that lack the prefix, two
listings of `GET /schemas` decide the partition's whole backlog of IDs that are over a million above the registry's. If a listing fails, or omits a schema that is found to exist, each ID is requested.

JSON decodes fastest when most records of a partition have the same members in the same order. Every column is validated and its numbers are
converted, whether or not a query reads it.
