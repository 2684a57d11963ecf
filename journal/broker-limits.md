# Brokers with a low transaction timeout, or tiered storage

## Transaction timeouts

With `transaction.max.timeout.ms` below 60 s, every writer was refused, and a coordinator retried for ever. Fencers also store two flags in the timeout, as 59,999 and 59,998 ms.

| option | verdict |
| --- | --- |
| exit and name the setting | Safe, but users of a managed service cannot change it. Kept only below 5 s. |
| read the setting | It needs a permission on the cluster that Bullpen otherwise does not. |
| a smaller fixed timeout | It would abort slow commits on all other clusters. |
| repeat a refused request with the next lower timeout (kept) | A coordinator validates the timeout before it changes anything. The flags become the remainder modulo one second, which reads those of earlier releases too. |

## Tiered storage

A full queue of remote reads answers `UNKNOWN_SERVER_ERROR` for some partitions of a fetch. Kafka's consumer retries it, although it is no retriable exception.
Repeating the whole request could fail other partitions each time. Returning the failed ones as empty would report them as read to their end, which idle detection trusts.
So the client repeats only the failed partitions, and then falls back on the usual retry. Three backfills of 64 partitions caught up in 16 s without a restart, in one run.
