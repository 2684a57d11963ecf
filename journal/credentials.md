# Credentials and authorization

Nodes must be safe beyond loopback, and starting hundreds of them must remain one command per host. The options below
were compared by reasoning; none was benchmarked, and the CPU cost of TLS between workers has not been measured.

## What identifies a node

| option | consequence |
| --- | --- |
| A certificate per host, with name checks | Adding a worker needs the authority's key, and a list of hosts in advance. |
| Any certificate from one authority | With a firm's own authority, every server in the firm would count as a node. |
| One key pair, pinned (chosen) | One directory for all hosts. Revoking a host means replacing the key everywhere. |

The first implementation pinned by putting the node certificate alone into a standard trust store. All SQL tests passed,
and the refusal of foreign nodes did too, but two nodes with the same credentials could not connect: `Empty client
certificate chain`. A TLS server advertises the subjects in its trust store as acceptable issuers, and the node
certificate's issuer is the authority, so the client offered nothing. `PinnedKeyTrustManager` compares public keys and
advertises no issuer. It also allows a certificate to be renewed one node at a time.

The first administrator is in the credentials directory and not in the catalog. Seeding the catalog would have needed a
write during the first election, and a way back in after the last administrator is dropped.

## TLS on the SQL port

The connection's thread used to answer the request for encryption. By then the decoder may already have queued later
plain-text messages, which would pass as encrypted. `EncryptionNegotiator` answers on the event loop and replaces itself
with the TLS handler, which then receives every later byte.

A test of unusual passwords found that the SCRAM library throws for one that normalizes to nothing, such as a soft
hyphen. That is now a wrong password at login, and an invalid one in `CREATE USER`.

## Where ownership is checked

A check while a statement is prepared would be simplest. But a client can bind `DROP QUERY IF EXISTS q`, wait for another
user to create `q`, and then execute it. The check therefore runs in the catalog editor's queue, on the catalog that the
statement changes.

## Tables on another cluster

The reader, sampling, monitors, previews and the verifier all pass a table's topic to one `LogService`.

| option | consequence |
| --- | --- |
| A service per table, passed to each caller | Changes about twenty call sites, and a missed one reads the wrong cluster. |
| A router that looks up the topic in the catalog | `CREATE TABLE` samples before the entry exists, and two clusters may both have `trades`. |
| The topic string carries the client properties (chosen) | The router needs no catalog, and no caller changed. Messages show a long address. |

Secrets in that address are references, which Kafka's own configuration providers resolve.

## Fuzzing

Mutations of PostgreSQL messages, SCRAM messages, transport frames and node messages found no defect. One allocation is
still decided by a length field: a transport frame gets its array, up to the queue limit, before its bytes arrive. Only
an authenticated node or a process on loopback can send one, and growing the array would copy every large message.
