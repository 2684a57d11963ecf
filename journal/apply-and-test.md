# Applying and testing SQL files

## Problem

Teams keep queries in git. A script of `CREATE OR REPLACE` depends on its order, stops half way at an error, cannot drop anything, and cannot
change a view that a query uses. Checking a query needed Kafka and a cluster.

## Validation before the first change

These options were compared by reasoning; only the last was built.

| option | consequence |
| --- | --- |
| The client compares the files with `SHOW` and `DESCRIBE` | It has no stored plans, so after an interruption between a view and its query it would find no difference. |
| One catalog transaction | Atomic, but each statement has its own holds and topics, so all of them would need a second implementation. |
| Bind the files, and repeat the statements' checks | The copy would drift, and a missing topic, expired records or an old result topic are found only deep in those statements. |
| **Run the statements on a copy of the catalog and a log that discards writes** | Every check applies, also future ones. The resulting entries tell when a change takes effect and whether state is rebuilt. |

The cost is that everything is planned twice. A dry run of 297 new queries with 40,000 reference rows took 10 s, including the client's start, on a shared 8-core machine.

The order comes from binding in passes until nothing remains. A graph of the names in each text would find false cycles, because a query such as `vwap` often has a namesake column.
A query differs if its tokens or its bound plan differ. The plan finds a changed view, and makes an interrupted run converge.

Three rules of `CREATE OR REPLACE` are wrong for a file, and are overridden: an omitted limit is inherited, `'state' = 'empty'` acts each time, and unchanged SQL resumes a suspended query.
Reference rows are deleted only with `--prune`, because operators also insert them directly.

## Tests without a cluster

The simulated cluster is test code, and the reference executor is not the engine that will run the query. `bullpen test` uses the one-task graph of previews.
CSV is converted to JSON records, so that decoding, computed columns and lateness are the engine's. A rejected record fails the run, because it is nearly always a typing error.
A late one does not, because tests include such records on purpose.

## What variants of the files found

311 generated variants of CSV, JSON-lines and SQL files were run through the two commands.

| variant | before | now |
| --- | --- | --- |
| An empty CSV file, or only a header | `--prune` would have emptied the table | refused |
| `1.000` for an integer | read as 1, also by `COPY` | refused as ambiguous |
| A NUL character | a syntax error in the `APPLY` statement | names the file |

Decomposed accents remain different text, as in a topic. The first run on a real cluster also showed a false notice of `CREATE TABLE`: it sampled Avro decimals at a wider
scale than their derived schema has, and advised raising the scale.

## History

| option | consequence |
| --- | --- |
| A topic | Unlimited, but not atomic with the change, and another topic to create and read |
| A transaction after each statement | Twice the transactions, and a crash loses the entry |
| **An entry in the statement's transaction** | Exact, but every node holds it, so it is bounded |

One bound for all entries would let a job that updates reference rows evict every drop, so each action has its own. Two entries are not atomic with their action: `purge` precedes the
deletion of the topics, and the `drop` of a query that is removed with its whole dataflow follows that removal.

## Settings and Kubernetes

An unknown `BULLPEN_*` variable is a warning, not an error, because Kubernetes defines such variables for each service whose name begins with `bullpen`. One of them, `BULLPEN_SQL_PORT`, is
an option, so the manifests disable service links. They use Deployments: nodes have no identity or durable disk, and a StatefulSet cannot start the new pod before it stops the old one.
