# Plan templates

## The problem

A dashboard sends one form of query again and again with other constants, and each was planned from its text. The figures are
from a busy machine and the dense lake. `EXPLAIN` of the 68 portal and mixed panels took 3.45 ms of CPU each:

| Phase | Share |
|---|---|
| Parsing | 4% |
| Binding | 8% |
| Type coercion; the logical optimiser | 4%; 16% |
| Physical planning, of which pruning 4 | 20% |
| Splitting, of which cache keys 3 | 10% |
| The catalog check, the protocol, the plan's text | The rest |

A portal query over half an hour, on three nodes, spent another 9% of its 18 ms decoding fragments. That part grows with the node count.
Copying the session and its registries did not show in the profile.

## Where the slots begin

| Option | Saves | Risk |
|---|---|---|
| Slots in the binder, keyed by tokens and by each literal that a typing rule reads | 28% | 37 places read literals, and Trino's types depend on a string's length. One missed read is a wrong answer |
| **Bind every query, and key by the bound plan with slots** | 20% | None of that kind: settings, views, policies and schemas are in the plan |
| Cache the physical or the split plan | Up to 58% | Pruning decides the join order, key ranges, embedded scans and skipped files. Reusing it needs every such rule to declare what it read |

The design asked for the first, from a profile in which binding cost as much as optimising. The new binder costs 0.28 ms, so the second was built.

The optimiser sees a variable in each slot, so its plan is right for any value. It may be worse than the plan for literals. So a template is kept
only if filling it gives exactly that plan, for the values of its second query.

| Slot | Forms without a template |
|---|---|
| `Placeholder` | About 14 of 68: the optimiser extracts it as a common subexpression, and expands `NOT IN ($1, $2)` but not `NOT IN (1, 2)` |
| `ScalarVariable`, with short lists padded to four items | 1 |

Equal constants share a slot. Otherwise `GROUP BY` keys and conditions inferred through joins would stop matching.

## Fragments

| Key | Hits | Decoding's share of a light portal query |
|---|---|---|
| None | | 9.4% |
| The whole encoding | 26% | 7.2%: the scan stages have constants, and cost the most |
| The encoding without scans and predicates | 83% in 21 rounds | 6.3%, of which 1.3 for first uses |

DataFusion gave each top-N sort and each `min` or `max` a dynamic filter with a unique ID, which had to be removed from the encoding.
It also skips the converter for the inputs of an extension node, which first left scans in the templates.

What remains is `FilterExec`'s constructor (2.3%), which derives statistics and equivalences and has no way to keep them, and the scan's specification (1.5%).

## Figures

CPU ms a query in three alternating runs on four shared cores, with fresh constants in each query:

| Queries | Templates | `no-plan-templates` |
|---|---|---|
| `EXPLAIN` of the 68 panels, one node. Only the optimiser is saved | 4.15, 3.35, 2.19 | 4.82, 3.70, 2.76 |
| 20 portal panels over half an hour, three nodes | 16.4, 14.9, 14.6 | 19.8, 17.8, 16.1 |

A form that never recurs pays for finding its slots and hashing its plan: 0.8% of such a portal query. The second use optimises twice.

## Planted bugs

`test_query_reuse.py` fails if a plan's key omits its schemas or its remaining constants, or if a fragment's key is only its length. It first missed the
schemas, because its random changes did not swap columns under a template. It now applies every kind of change.

## Type coercion

The binder types every expression, but unions, window frames, row counts and unnested subqueries still rely on DataFusion's coercion. Its rule is cubic in the depth of an
expression and checks no deadline. Shoal applies its rewriter node by node instead. Dropping `ResolveGroupingFunction` with it broke `GROUPING`.
