# Settings that work or fail, and sessions that end

## Settings

`SET` stored any name and value for `SHOW`, start-up parameters were discarded, and the parser skipped transaction modes.
`SET TIME ZONE` was the reported case. Reading the code found worse ones: `BEGIN READ ONLY` allowed `TRUNCATE`, `SET ROLE`
kept the administrator's rights, and `statement_timeout` never fired.

| Option | Outcome |
| --- | --- |
| Refuse a list of harmful names | Rejected: the next unknown name is ignored again |
| Implement time zones | Rejected: there is no zoned type, and a standing query must not depend on its author's session |
| Refuse every unsupported value, also at start-up | Rejected: JDBC always sends the JVM's zone, and psql the terminal's encoding |
| One table of settings and accepted values; only those two are negotiated at start-up | Chosen |

`ROLLBACK` after a change used to succeed with a notice, which drivers do not show. It now fails. Real transactions would
have to undo topic creation and published rows, and refusing changes in a block would break psycopg's default mode.

JDBC's `getTimestamp` and node-postgres read a timestamp without a zone as local time. Sending `timestamptz` would fix that,
but changes the type that every existing client receives, so the type stays and the manual says how to read it.

## Encoding

The JVM decodes arguments with the locale's encoding before `main` runs, so under `LC_ALL=C` the bytes are already lost.
The launcher sets `LC_ALL=C.UTF-8`, and SQL arguments with a replacement character are refused. A byte order mark became
part of the first key of `--kafka-config`, which is `security.protocol` in our own template, and Kafka ignored that key.

## Revocation

| Option | Outcome |
| --- | --- |
| `DROP USER` notifies a registry of sessions | Rejected: a subscription outlives its coordinator's leadership, and the statement runs elsewhere |
| Check that the name exists | Rejected: a user created again under the name revives the sessions |
| Store a user ID | Rejected: a new stored field, and an owner of queries, who cannot be dropped, could not be locked out |
| Bind the session to the salted verifier | Chosen |

The check runs for each message, execution and batch of rows, and every 500 ms for a session that waits. Its cost is that
a password rotation closes that user's other connections, which PostgreSQL does not do. The session is opened before the
SCRAM exchange and before the console reads a request's body, because a client controls how long both take.

## Caveats that were wrong answers

- A preview that reached its record limit returned partial windows with a notice. It now starts where its input is whole.
- Avro results were compared by type only, so replacing `bid, ask` by `ask, bid` exchanged the earlier values.
- An open JSON subscription rounded a replacement's decimals to the old scale, and gave NULL for a removed column.
