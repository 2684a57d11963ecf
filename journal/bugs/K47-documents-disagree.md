# K47: The documents contradict each other, or promise less than the requirements

- State: fixed
- Test: none for the wording; `ReadStatementsTest.previewsWithoutARecordThatAnAdvanceMakesLate` decides one case
- Found by: a comparison of the documents with each other and with the requirements

Each disagreement was decided by today's code.

| Disagreement | What holds |
| --- | --- |
| `ADVANCE WATERMARK` in a preview | It makes records late; `PreviewSource` applies the advances |
| `pg_proc` | It has the SQL functions |
| A quota "restarts nothing" | A transaction beyond its timeout restarts the dataflow, and a tight request quota stops output |
| Safe topic settings under a policy | `TopicNegotiator` falls back to the default, with a log line. Only a starting coordinator refuses it, so the policy is now among the requirements |
| A failed writer blocks readers for 60 s | Large output raises that timeout too |
| Copies that share a worker | Only during a planned change |
| A returning worker | It joins through a standby, with a restart as the fallback |
| A worker with an exhausted heap | It exits if two full collections free too little |
| A row's error and other queries | A computed column's error rejects the record for all |
| TLS on every connection | On those to coordinators and workers; Kafka has its own settings |
| Output resumes without an operator | The exceptions were bugs: K22, K25 and K26 |
| Kubernetes | No pod was ever run, which the page now says first |

The 2 s are a guarantee again, not a target, and their misses are known issues (K38 to K42). Four weaker statements were bugs of their own: K47a to K47d.
Two are limits of the design, which no fix of 0.3.0 removes, and are now under "Known issues": hot keys that cannot be split, and a power loss of several brokers that do not sync.
