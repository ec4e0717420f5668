# E7: the manual contradicted itself

**Found by** a reviewer and a tester (models), who read it against the product. No test covers prose.

| Contradiction | Settled by |
|---|---|
| A killed node "fails no dashboard query", yet its panels show an error | The page: the query has no failed outcome, and a client must reattach. The error stays a known bug |
| P3's 60 s, and the takeovers that it exempts | The page: P3 names them. The slow ledger stays a known bug |
| A query ends two nodes, or up to six drivers | The page: two before its quarantine, more before it fails |
| Windows over a whole partition stay in memory, or spill | The page: they spill |
| A write may commit after `58030` | The product: it now gets `40003` |
| Half of the CPU survives a zone's loss, or a fifth | The page: the measured share of `sizing.md`. The chart's target of a half is stated with its risk |
| `X-Trino-User`, the order of the catalog's check, errors after some rows, Flight's message sizes, `/metrics`, temporary tables' protocols, statements that count twice | The pages, to what the product does |
| The chart mixes versions, and the changelog moves all clients at once | The page: only the upgrade from `7cca302` needs that |

The manual now also says what a new user ran into: the Hadoop layout has no views, a SQL catalog must exist, `ADD COLUMN` and dbt-postgres are absent, and how to load a first table.
The tables of what was tested moved to `docs/contributing/tested-integrations.md`.

**Open.** P4 and P5 remain promises that known bugs break. The error for an unsupported write names no alternative.
