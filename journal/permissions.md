# Read permissions and ceilings

**Problem.** Exchanges license a feed per user. In the user trial a new analyst read the raw trades and every query's SQL, and set all limits to `'unlimited'`.

## Where the check is

| Option | Outcome |
| --- | --- |
| Give each statement a catalog without the hidden relations | Rejected by reasoning. A granted view needs its hidden tables to bind, and an index its query. |
| Check the tables of the finished plan | Rejected. A plan has no trace of views, and the errors of the binder would name hidden columns first. |
| Find the names in the syntax tree before binding | Rejected. It repeats the scopes of `WITH`, and every new table function could escape it. |
| The binder reports each name that the statement's own text resolves | Chosen. It happens before any column is resolved, in the two methods that find a relation. |

`ReadAccess` is the one decision. A session creates one per statement, and the commands take their catalog from it, so check and use see one version.
It remembers what it admitted. Each batch, each resumed portal and each point lookup compares one catalog version number, and decides again only after a change.

## Whose rights a view has

In PostgreSQL a view reads with its owner's rights, and the owner can grant it. An analyst could then give a licensed feed to anyone.

| Option | Outcome |
| --- | --- |
| Only administrators grant | Safe, but two licensed colleagues could not share a query. |
| A relation is readable by all who can read its inputs | Reveals the SQL of every query, which the trial had listed as a fault. |
| The kind of grant follows from the relation's owner | An administrator's grant on an analyst's query would have no effect. |
| The kind follows from the grantor | Chosen. An administrator's grant publishes, and an owner's requires the inputs. |

The status text of a query quotes source values: dropped join keys, evaluation errors and rejected records. So it needs the tables, and not only the query.
`APPLY DRY RUN` was an oracle for the rows of a reference table, because it reports no change when the declared rows equal them.

## Defaults

A new user has no rights. A stored user without the field gets `read_all_data` from its JSON default, so no migration step can be missed or repeated.
`/metrics` is refused and not filtered, because an alert on a missing series would stay silent.

Ceilings are applied where a limit is measured (`Catalog.getLimits`), and not copied into the query. So a lowered ceiling reaches running queries.
There is no CPU ceiling, because nothing enforces one yet.
