# WRONG-5: parameters and literals got another type than in PostgreSQL

**Found by** testers, which are models. `id BETWEEN $1 AND $2 AND $1 <= $2` compared `'2'` and `'10'` as text, asyncpg cut 1.5 to 1, and
elements of arrays lost digits and no-break spaces.

| Cause | Fix |
|---|---|
| Each use of an undescribed text parameter was a literal of its own. | Bind infers the types if a parameter occurs twice. One use is the same as a literal, and plans once as before. |
| DataFusion plans `WHERE` before the select list, and the first use decides. | A first pass plans the clauses in PostgreSQL's order (`syntax/untyped.rs`). |
| `abs($1)`, `date($1)`, `substring(x FROM $1)` and `UNION … SELECT $1` were typed by a guess. | They have PostgreSQL's types. `-$1` and `$1 + $2` are refused, as there. |
| `LIMIT`, conditions and the numbers of DataFusion's functions did not convert a string. | `syntax/untyped.rs` and `binder/arguments.rs` convert them. |
| A constant of type `text` counted as untyped in `\|\|`; `json` and `bpchar` parameters were plain text. | Only `Utf8` is untyped there. `json` is known to the builders, and `bpchar` loses its padding. |
| A literal was rounded to the scale of an array's elements or a map's keys, and `::numeric[]` to 19 digits. | `keep_literal_scale` gives it its own scale everywhere. |
| `substr` became `substring`, which takes a pattern. `real = ANY (numeric[])` compared as `IN` does. | Each has its own path. |
| The parser of arrays trimmed Unicode white space. | It trims ASCII. |

To find these, each literal of the SQL tests was replaced by `$1`, and the described types and the results were compared with PostgreSQL 18.

**Test.** `python/tests/clients/test_parameters.py` and `tests/sql/untyped_literals.slt`.

**Cost.** The first Bind of a statement that repeats an untyped parameter builds three more logical plans.

**What failed on the way.** A parameter that was inferred as text first counted as declared text, which made `jsonb || $1` join strings. It stays untyped.

**What the first fix left,** found by further testers (models):

| Case | Fix |
|---|---|
| A parameter that is cast to `jsonb` was text in its other uses | It is inferred as `jsonb`, and still described as `text`, because drivers send a string for it. |
| The inference has no values, so it failed for `date_add($1, …)`, and a repeated parameter beside it was compared as text | A NULL unit gives NULL, so the statement can be described. |
| `ARRAY[$1, '5']::int[]` made `$1` text, and `ARRAY[1, 2.5]::text[]` was `{1.0,2.5}` | The cast applies to each element, as in PostgreSQL. |
| `$1 ~ '^[0-9]+$'` and `code LIKE $1` took the type of a later cast | The operands of a pattern match are text. |

The tests are in `test_text_parameters.py` and `test_json_types.py`, and `tests/sql/conversions.slt`.

**Catalog queries and Flight SQL:**

| Case | Fix |
|---|---|
| The interpreter of catalog queries made every parameter that it handed to the dialect text, also in `$1::jsonb` | It infers `jsonb`, and parses the value once. |
| Flight SQL keeps no inferred types, so a parameter that is cast to `jsonb` was text in its other uses | A statement that mentions `jsonb` and repeats a parameter is described again before it runs, which costs a catalog lookup and logical plans. |
| In a catalog query, `::name` was `::text` | It cuts the value, or each element of `name[]`, to 63 bytes. |

The tests are in `test_json_types.py`, `test_flight_parameters.py` and `test_catalog_values.py`.
