# PROM-36: `SELECT orders.* FROM public.orders` and other valid SQL was refused

**Found** by testers (models).

| Cause | Fix |
|---|---|
| DataFusion expands `t.*` only if it spells the table as `FROM` does. | `syntax/wildcards.rs` respells it. |
| `SELECT *, amount … ORDER BY amount` had two columns of one name. | The item and the key get a numbered alias. |
| The parser ended a subscript at `&` or `\|\|`. | Only the colon ends it. |
| `(address).*` was a syntax error. | It needs a new feature, and is `0A000` with its name. |

**Test.** `tests/sql/scopes.slt`, `array_elements.slt` and `extensions/refusals.slt`. **Cost.** None.
