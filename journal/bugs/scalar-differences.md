# Small differences from PostgreSQL in scalar expressions

**Found by** testers (models), and by a model's comparison of 899 forms of functions, operators and casts with PostgreSQL 18 on edge values, as constants and as columns.
A second comparison, of pairs of types, found the rows on `real` and on arrays. They also list invalid input that only Shoal accepts, such as a `LIKE` pattern that ends with its escape.

| Case | Cause | Fix |
|---|---|---|
| `~*` matched the Kelvin sign with `k` and `[[:ascii:]]` | The `regex` crates fold case, and PostgreSQL adds a character's lower and upper case | The translation adds them, without the flag `i`. |
| `\101` and `\cA` were refused, and `[--/]` was no range | Escapes and bracket expressions passed through | They are parsed. A back reference is `0A000`. |
| Three classes like `[[:print:]]{1,255}` exceeded the size limit | The reversed automaton, which only the lazy DFA needs, is several times larger | Such a pattern runs without the DFA. |
| `stddev(x::numeric)` of floats had more digits | The cast pads to 19 fractional digits, and the result's scale follows the argument's | The padding is removed from the sums. |
| `stddev(x::numeric)::text` and `(a / b * c)::text` were `22003` | PostgreSQL's scale needed over 38 digits | Such a text has 19 fractional digits. |
| `::name` kept over 63 bytes | It was `text` | It is cut. |
| `substring(x FROM '2' FOR '3')` took positions | In PostgreSQL they are a `SIMILAR` pattern and its escape | It is `0A000`: dividing such a match would be a new feature. |
| `BETWEEN SYMMETRIC`, `LIMIT 1.5`, `bool_and('t')`, `::jsonb[]` and `array_position` of rows were refused | The parser or DataFusion lacks them | Each is respelled or converted. |
| `(a, b) > ALL (subquery)` was `42000` | Only `= ANY` and `<> ALL` of rows are joins | It is `0A000`. |
| `array_position(ARRAY[0.1::real], 0.1)` was NULL, and `coalesce` of arrays of floats and of `numeric` rounded the floats | The elements' common type was `float8`, or DataFusion's decimal | It is that of single values. |
| `0.1 IN (0.1::real, 1)` was true | The value became `real` with the list | Only the constants of the list do. |
| `array_position($1, id)`, `legs[$1]`, `timestamp + time` and `sum` of times were refused | Missing conversions | They are added. |
| `E'\xC3\xA9'` was a syntax error | The tokenizer fails on a byte above 127 | It gets a masked text, and then the decoded string. |
| `SIMILAR TO '[]_]'` matched `.` and not `_` | A leading `]` ended the brackets | It is a member. |
| `current_schemas` repeated a namespace | It copied `search_path` | It drops duplicates. |
| A negative length in `substring` was `22000`; likewise logarithms, powers, regular expressions, `make_date` and integers out of range | Shoal had few error kinds | They have PostgreSQL's codes. Invalid dates stay `22P02`. |

**Test.** `tests/sql/conversions.slt`, `error_codes.slt` and `regular_expressions.slt`.

**Cost.** A node of an earlier version reports a saved error with a new code as `XX000`.
