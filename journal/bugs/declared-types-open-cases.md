# Open cases of `jsonb` and `char(n)` columns

**Found** by a tester (a model), after `jsonb` columns got their type. No fix was tried. The type stays, because `||` on the former `text` stored invalid documents.

| Bug | Cause, by reading | A possible fix |
|---|---|---|
| Reads of 100,000 documents take 2.1 to 4.6 CPU-seconds, against 0.02 to 0.35 at `1ef05d79` | Each reference converts the stored text to the binary form | Skip the conversion for output and `IS NULL`. Another writer's text would then not be normalised |
| `SELECT t FROM t`, `count(DISTINCT (id, b))` and a recursive `UNION` give `0A000` | The limits of `jsonb` values now apply to columns | Support `jsonb` in rows and keys |
| A recursive `UNION` keeps rows that differ in a `char(n)` field's padding | `bind/recursion.rs` does not trim fields, as other keys do | Trim them there |

**Tests.** `writes/test_known_type_bugs.py` has expected failures for the last two.
